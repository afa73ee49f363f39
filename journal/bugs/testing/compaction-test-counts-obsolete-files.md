# A fault test of the index could wait for ever

**Found by** a model developer: `CompactionLosesNoRow/write` hung once under AddressSanitizer on a loaded machine.

**Cause.** The test waited until the directory had under 20 table files. If the compaction ends while the ingestion reads its metadata back,
that look-up holds the last reference to the inputs. RocksDB 7.8's `CleanupSuperVersion` does not search for obsolete files, so they remain
until the next compaction. With reads delayed by 200 ms, 21 files remained, and the next compaction deleted them. The index is correct; the test was wrong.

**Fix.** The test counts the live tables of level 0 instead of files. Its faults and its checks of the rows are unchanged.

**Test.** `CompactionThatEndsDuringALookUpLosesNoRow` has that delay, and shares the wait.
