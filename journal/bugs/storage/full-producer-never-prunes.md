# A producer with a full disk never pruned

**Found by.** A model tester of the operator's tools, on version 0.3.0.

**Symptom.** Producers filled their disks while an archive was down. After its return they stayed in `disk_full` with over 150 MiB of prunable
blocks, and in one run the chain stayed halted.

**Cause.** A halted node has no links, and pruning needs the archives' answers to custody checks.

**Fix, in part.** A holder with `retention_block_count` stores no block that would leave under 64 MiB. See [the decision](../../decisions/storage/pruning-reserve.md).

**Still open.** Headers, snapshots or another program can take the volume below 16 MiB, and the node then halts as before. Headers keep arriving only while the
other holders continue the chain. Sharding and offloading have no reserve.

**Test.** `PruningSpaceTest`, whose last assertion is the expected failure for the open part.

**Cost.** A pruning holder stops storing blocks 48 MiB earlier, and queries the free space before each commit, on the writer's thread.

## Version 0.4

Sharding and offloading holders now wait at 64 MiB too. All three kinds keep a file of 48 MiB allocated, `blocks/space-reserve`. Below 16 MiB the node removes it and starts again, with too little space for new blocks, and
allocates it again at 128 MiB. The [first decision](../../decisions/storage/pruning-reserve.md) rejected such a file because new blocks would take its space, which the waiting writer now prevents.

**Tests.** `test_producer_stops_storing_blocks_in_time_to_prune` lost its marker. `HolderWithAnAlmostFullDiskStoresNoBlockAndStillDeletes` failed without the fix. Offloading has no test of its own.

**Still open.** Headers or another program can use up the released space as well, and the node then halts: `test_producer_prunes_after_its_reserve_is_used_up`. Stopping the header store too was not attempted.

**Cost.** 48 MiB on each such holder.
