# A key recovery completed unseen after a correction of the clocks

Found by a model tester of rules version 4, before its release.

**Symptom.** The prover was paused, all clocks were set back by an hour, a recovery with a delay of 60 s was requested, and the clocks were corrected. The completion applied seconds later, while every proof showed no request. Without the step, it failed.

**Cause.** Holders bounded a block's active time by that of the released block. The request's block had fallen an hour below that, so the tail could regain the hour.

**Fix.** The bound starts from the lowest active time between the released block and the parent. `FinalityGuard` remembers the blocks at which the active time falls, so it reads each block of the tail once.

**Test.** `FinalityBoundsTest.TailWithoutProofsDoesNotRegainAFallOfAllClocks` failed without the fix. The case on real processes passes with it.

**Cost.** Earlier requests wait longer by the fall, as they already did when the provers were running. No format changes.
