# A restart of all holders loses backfilled outcomes above a lost block

**Found by** a model developer, while testing the search [between two lost blocks](../commands/deal-between-lost-blocks.md).

**Symptom.** Blocks 2 and 4 were lost, and every holder's disk was replaced in turn. After a clean restart of the cluster, heights 2 to 13 counted as lost, and a `--nonce` repeated the deal of block 3.

**Cause.** The backfilled outcomes were only in memory: neither the end of a backfill nor a stop flushes the index. No holder can compute them again between a lost block and the next snapshot.

**Fix.** A holder flushes its index after every backfill, and is ready only afterwards. It does so without a gap too, because a block may be lost later.

**Test.** `test_outcomes_above_a_lost_block_survive_a_restart` failed before.
