# A late hand-over left the survey of its epoch no time

**Found by** a run of the cluster tests: `test_prover_in_status_urls_stops_the_recovery` sometimes got `quorum_missing` instead of `block_data_missing`.
It did in 2 of 10 repeats on a loaded machine.

**Cause.** The survey's timeout ran from the start of the draft. After a hand-over near its end, the last survey named only the validators
that had already reached the new epoch, so the draft told the operator to start validators that were running.

**Fix.** A new epoch restarts the timeout.

**Tests.** `LateHandoverRestartsTheSurveyTimeout`. `test_surviving_prover.py` now also accepts `nodes_missing` and `quorum_missing`, so that only the
prover's epoch can stop the recovery, and both of its tests check the error code.

**Cost.** A draft with warnings takes up to one more survey period for each batch of hand-overs.
