# A deleted `index/` or `snapshots/` ended a running producer

**Found by.** Model testers of the storage and of the core, on version 0.2.0.

**Symptom.** The producer exited with 1. If only the snapshot files were deleted, it wrote no new one until its next interval.

**Cause.** The index could not write its corruption marker, and the cleanup of a failed snapshot listed the missing directory. Nothing
compared the snapshots on disk with earlier ones.

**Fix.** Both directories are created again, unless the data directory is gone too. A producer writes a snapshot whenever the height
that it can serve falls.

**Test.** `test_deleted_snapshots_and_index_are_rebuilt` and `DeletedDirectoryIsCorruptionUnlessItsParentIsDeletedToo`. The tester's
script passes in all three variants.

**Cost.** None.
