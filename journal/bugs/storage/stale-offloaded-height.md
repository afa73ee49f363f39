# A stale `offloaded-height` made a backup without 1,024 blocks `complete`

**Found by** a model tester of restores.

**Symptom.** A holder stopped using object stores, fetched its blocks again, and later lost a segment. Its backup was `complete`. With a new store, it never repaired the segment.

**Cause.** Nothing removed the file, and the inventory of a backup trusted it.

**Fix.** A holder without stores removes the file [once it has the blocks](offloaded-height-removed-too-early.md). `complete` describes the backup alone, so offloaded blocks count as missing. `backup`, `restore --verify-only`
and `download` exit with 1 unless the result is `complete`; the gap that `--skip-old-blocks` asks for is the exception.

**Tests.** `BackupInventoryTest.OffloadedHeightHidesNoMissingBlock`, `ObjectCopyTest`. The cluster tests' harness checks the exit code of every backup against `complete`.

The tester's script takes exit code 1 of `backup` for a failed set-up, so it was rerun with that exit code allowed.

**Cost.** Scripts that back up a sharding or offloading holder now see exit code 1.
