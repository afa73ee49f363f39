# An upgrade halted on a locked block if the clocks were set back

> [Lock claims](../../decisions/consensus/locks-without-proofs.md) have replaced this exemption.

**Found by** a model tester of the lock proofs. Validators of 0.2.0 had locked a block, and the clocks were set back by an hour during the upgrade. No remedy resumed the chain.

**Cause.** Only a [lock proof](../membership/missing-votes-lift-removal-guard.md) excused a timestamp in the future, and 0.2.0 stores none.

**Fix.** If the last certified block is in the future too, a block that an earlier view's certificate orders passes if this holder accepted it before, or f + 1 have attested it.
Failed views play no part.

**Cost.** A block on disk counts as accepted, but 0.2.0 stored blocks without checking their timestamps. So a date that a lying leader forges just before an upgrade can pass,
if the clocks are also set back during it.

**Tests.** `LockWithoutAProofSurvivesClocksThatAreSetBack`, and `ClocksThatAreSetBackAdmitNoBlockFromTheFuture` for the evidence.
