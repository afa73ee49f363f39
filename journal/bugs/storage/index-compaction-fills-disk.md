# The weekly compaction of a pruned index could fill the disk

**Found by.** A model reviewer, from reading version 0.3.0. The full disk was not reproduced, since that takes tables that are a week old.

**Cause.** A periodic compaction in RocksDB's universal style rewrites all tables before it deletes any. With less free space than the index takes, the holder would
halt, resume, and start the same compaction.

**Fix.** Each pruning turns the periodic compaction on or off, by whether the index's size and 128 MiB are free, and logs a warning when it turns it off.

**Test.** `PruningSpaceTest` reads the interval from the options file of a producer with little space.

**Cost.** Without that space, pruned rows stay, except in the tables that ordinary compactions merge. Those are not limited by the free space.
