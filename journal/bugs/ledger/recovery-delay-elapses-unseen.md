# A key recovery's delay elapsed while its owner could not cancel

Found by a model tester of the ledger, in 0.3.0.

**Symptom.** With the provers down, a request and its completion both executed in unfinalized blocks, so no proof showed the request before the wallet was lost. A halt, a clock jump and the outage of an undeclared rollback counted toward the delay too.

**Cause.** The delay was measured in block timestamps, which advance without finality. The block count that backed it lasts a hundredth of the delay on a busy ledger.

**Fix.** Under [rules version 4](../../decisions/ledger/finality-bounds.md), it is measured in active time, which leads the released block by at most `lag_max_ms`. The completion waits for twice that in addition.

**Test.** `test_recovery_delay_starts_when_a_proof_can_show_the_request` and `KeyRecoveryTest.HaltOrClockJumpDoesNotShortenTheDelay` were expected failures. `FinalityBoundsTest` has a halt, a tail without proofs and a clock jump.

**Cost.** A format change, and 10 s for each recovery.

**Still open.** An undeclared rollback still loses the cancellation itself. The owner then has the rest of the delay, counted from the disk image, to cancel again.
