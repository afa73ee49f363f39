# A removal counted a stalled disk as a copy of all later blocks

**Found by** a model tester of the core. With the disks of two of six holders stalled, the replacement of two others was applied, and
left a final block on two members.

**Cause.** The guard credited a holder with every block above its last heartbeat, however far that heartbeat lagged.

**Fix.** It credits only the blocks of the last one to two seconds, as the copy counts of the status do.

**Test.** `HolderRemovalTest.HolderWithAStalledDiskIsNoCopyOfLaterBlocks`. The tester's two scripts, one of them with pruning, now pass.

**Cost.** A removal that needs a holder waits while that holder's disk lags by over a second.

**Limit.** A disk that stalls within about two seconds before the removal is ordered needed [another fix](removal-beside-newly-stalled-disk.md).
