# A failed open discarded an intact index

**Found by.** The model that extended `FailedAccessTest` to opens, links, renames, directory syncs and bursts of failures.

**Symptom.** After one failed open during a start, the index was deleted as corrupt.

**Cause.** RocksDB opens `CURRENT` to probe the file system, and reports a failure as an invalid argument. Every status but an I/O
error counted as corruption.

**Fix.** The two messages of that probe now fail the start instead.

**Test.** `FailedAccessTest.CompactionLosesNoRow`, for `directory` and `directory_burst`.

**Cost.** None.
