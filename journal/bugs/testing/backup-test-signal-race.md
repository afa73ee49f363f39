# A backup test raced with the backup

`test_pass_is_repeated_if_blocks_above_its_snapshot_are_removed` failed once on a loaded machine, with the older snapshot's height.

**Probable cause.** The test polled for the output directory, and then stopped the backup with a signal. The backup reaches the blocks 3.2 s
after it creates that directory. After a longer stall of the test, the older snapshot is the correct result. The failure was not reproduced.

**Fix.** The test takes a write lease on the snapshot before the backup starts. The kernel then blocks the backup's `open()` until the source
has been changed, for up to `lease-break-time`, 45 s by default. The assertions are the same.
