# A disk that was full for milliseconds ended the producer

**Found by** a model tester of the core.

**Cause.** The free space was read after the node had closed, when another program had already deleted its file.

**Fix.** An error that names `ENOSPC` or `EDQUOT` leads to `disk_full`, whatever is free by then. The abort handler, for an abort inside RocksDB,
still decides by the free space.

**Test.** `test_transient_full_disk.py`. It stops after five failed writes: in 200 attempts, the surviving producer filled its volume with blocks.

**Cost.** `disk_full` lasts at least 1 s.
