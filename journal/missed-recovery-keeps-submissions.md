# A producer that missed a restore sent its old submissions to the restored chain

**Found by.** A model tester of the payout fixes.

**Symptom.** One of five producers was suspended through a restore, which `--accept nodes_missing` allows. The repetition of a lost payout used other nonces. When the producer
resumed, up to 1,310 of 60,000 rows were paid again, before it aborted on the conflicting header.

**Cause.** A holder sends its unordered batches on every new link, and a batch names no block.

**Fix.** A holder that has a recovery accepts lane batches only on a link on which the peer has announced it. A holder that may have accepted submissions, and has reported to no survey since its last recovery or at its final height,
restarts instead of announcing it. That closes its client connections and drops every queue. Dropping the submissions on receipt of the recovery would not suffice: the batches leave before it arrives.

**Test.** `test_lane_from_before_the_recovery_is_dropped` fails without the fix.

**Cost.** A running holder that a survey does not reach restarts once. After a recovery, a batch that overtakes the announcement on a new link is dropped, and waits until it is forwarded again.

**Open.** Recoveries are kept in memory, for one epoch. `test_lane_is_dropped_after_all_other_nodes_have_restarted` is an expected failure. A report to an [unsigned draft](unsigned-draft-counts-as-survey.md)
also counts as a survey. From the code, not tested: a holder that has finalized none of the lost blocks returns the batches of its stored, unfinalized blocks to the pool.
