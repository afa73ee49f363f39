# Honest holders kept a sharded holder from deleting its surplus blocks

**Found by** `ShardingTest.ReplacingEveryDiskInTurnKeepsEightCopies`, once the sync of certificates had changed its timing.

**Cause.** A holder that is not assigned a shard may delete its copy just before a custody check, and so fails it. It was then left out of all checks
for 30 s, even for its own shards, which need every assigned holder. Such periods overlapped for over a minute.

**Fix.** That failure excludes the holder only from shards that are not assigned to it. The test is unchanged. **Cost.** None.
