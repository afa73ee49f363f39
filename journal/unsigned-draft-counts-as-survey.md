# Open: after an unsigned recovery draft, a producer that misses a restore keeps its submissions

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** `recovery draft` ran on a healthy chain, and was never signed. Later, one of five producers was suspended through a restore, and a lost payout was repeated.
When the producer resumed, 420 and 712 of 60,000 rows were paid again in two of four runs. Without the draft, none were in three runs.

**Cause.** A holder [restarts to drop its submissions](missed-recovery-keeps-submissions.md) only if it has reported to no survey. `RecoveryExchange::is_surveyed_` names no survey,
and only a recovery clears it, so the report to the unsigned draft counts for the signed one.

**Not fixed.** No fix was attempted. Stop or restore every holder before a restore.

**Test.** `test_lane_is_dropped_after_an_unsigned_draft` is expected to fail. Without the draft, `test_lane_from_before_the_recovery_is_dropped` passes.

That test was removed again: it showed the bug in only 3 of 4 runs, and failed in the fourth.
