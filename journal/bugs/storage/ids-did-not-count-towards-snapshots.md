# Ids did not count towards the next snapshot

**Found by** model testers of the limits and of scale. Imported ids stayed in memory whatever `id_buffer_mib` was, and random keys grew a producer from 6 to 12 GiB.

**Cause.** Only a snapshot moves ids to pages, and its interval counted the transactions in the headers. The size of the buckets even lengthened it.

**Fix.** `sum_resource_weights()` counts each leg and imported id, and three more for each new entry of a trie. The interval uses it, and no longer depends on the buckets.

**Cost.** Random keys cause up to four times as many snapshots, also with an explicit `snapshot_interval_transactions`. The protocol thread reads each final transaction once more.

**Tests.** `ImportedIdsTest.ImportedIdsCountTowardsTheNextSnapshot`, which was an expected failure, and `ResourceWeightTest.EachNewEntryOfIdsAddsItsWeight`.
