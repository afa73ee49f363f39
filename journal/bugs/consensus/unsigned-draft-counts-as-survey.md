# After an unsigned recovery draft, a producer that misses a restore keeps its submissions

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** `recovery draft` ran on a healthy chain, and was never signed. Later, one of five producers was suspended through a restore, and a lost payout was repeated.
When the producer resumed, 420 and 712 of 60,000 rows were paid again in two of four runs. Without the draft, none were in three runs.

**Cause.** A holder [restarts to drop its submissions](missed-recovery-keeps-submissions.md) only if it has reported to no survey. `RecoveryExchange::is_surveyed_` names no survey,
and only a recovery clears it, so the report to the unsigned draft counts for the signed one.

**Fix.** Surveys no longer count. A holder keeps its submissions only if it is linked to a release quorum when they adopt the recovery.

**Test.** `test_lane_is_dropped_after_an_unsigned_draft`. Without the fix it fails in most runs, not in all.
