# A locked removal halted the chain if one holder had not restarted

**Found by** a model tester of the history, in 4 of 4 runs. One of five holders was cut off while validators locked the removal of another. All other nodes
were killed, and returned without the removed holder. Nothing finalized for 120 s.

**Cause.** The [first fix](locked-removal-halt.md) lifted the change guard only on restarted holders. The survivor could not count their copies either,
and custody needed its attestation.

**Fix.** A holder also lifts the guard, after the same f + 1 failed views, while more than f live holders have not caught up since their start. Liars alone cannot cause that.
The tester's case now finalizes in under 5 s.

**Cost.** A signed change that a faulty leader has ordered can skip the count of copies if over a third of the holders are catching up, and f + 1 views fail.

**Not changed.** View timeouts double during any halt, so f + 1 more views can take minutes after a long one.

**Test.** `LockedRemovalTest.HolderThatOutlivesThePowerLossAttestsTheChange`.

**Review.** A model reviewer who did not write the change found no fault, and no changed test. Up to f liars count as catching up, so one restarted honest holder can complete that third.

[Lock proofs](missing-votes-lift-removal-guard.md) have since replaced the count of failed views.
