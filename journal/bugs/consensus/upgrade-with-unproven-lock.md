# Open: an upgrade from 0.2.0 halts on a locked removal, or a locked block with few copies

**Found by** a model tester of the lock proofs, on real processes. Validators of 0.2.0 had locked a removal, or a block that only one holder kept through an outage of 32 s.
The upgraded chain halted until the [documented remedy](../../../docs/internals/consensus.md#lock-proofs). Nothing was lost.

**Cause.** Version 0.2.0 stores no [lock proof](../membership/missing-votes-lift-removal-guard.md), so the block looks like one that a faulty leader ordered and the holders refused.

**Failed attempt.** A holder took the lock in its own voting record for evidence. That is safe, but holders of 0.2.0 have no such record, so it was undone.
A stored removal is no evidence, because holders also store those that they refuse.

**Tests.** `LockWithoutAProofOnARemovalNeedsNoOperator` and `LockWithoutAProofOnOneHolderNeedsNoOperator` are expected to fail.
