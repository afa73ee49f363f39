# A restart of all holders loses backfilled outcomes above a lost block

**Found by** a model developer, while testing the search [between two lost blocks](deal-between-lost-blocks.md).

**Symptom.** Blocks 2 and 4 were lost, and every holder's disk was replaced in turn. After a clean restart of the cluster, heights 2 to 13 counted as lost, and a `--nonce` repeated the deal of block 3.

**Cause.** The backfilled outcomes were only in memory: neither the end of a backfill nor a stop flushes the index. No holder can compute them again between a lost block and the next snapshot.

**Open.** No fix was tried. A holder whose index has a gap should flush it after a backfill, before it is ready.

**Test.** Expected to fail: `test_outcomes_above_a_lost_block_survive_a_restart`.
