# A full volume of a store, or a lack of inodes, ended the producer

**Found by** a model tester of other ledgers' incidents.

**How it showed.** With `blocks/` on its own full volume, or with no free inode, the producer exited with `ENOSPC` instead of reporting `disk_full`.

**Cause.** The check read only the free bytes of the data directory's own file system.

**Fix.** It reads the bytes and inodes of the data directory, `blocks/`, `headers/` and `index/`. `disk_available_bytes` is that of the volume
with the fewest free bytes. `snapshots/` is left out, because a failed snapshot is skipped.

**Test.** `DiskExhaustionTest`, which now also fills the index's volume, frees the space and waits for readiness.

**Cost.** Three more `statvfs` calls every 100 ms.
