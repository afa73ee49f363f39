# A flipped bit in an index table hid credits

**Found by.** A model tester of the storage, on version 0.2.0.

**Symptom.** A stream returned 7 of a wallet's 18 credits with status 200, if the wallet's rows spanned two tables and the second one's
first block was corrupt.

**Cause.** RocksDB 7.8.3 drops a level's error when its merging iterator steps over the sentinel that marks a table's end for range
deletions.

**Fix.** One function creates all iterators, with `ignore_range_deletions`, so there are no sentinels in either direction. Queries also
[check that rows are consecutive](index-ingestion-read-error.md).

**Test.** `CorruptionAtATableBoundaryIsReported` corrupts each table of a sorted run in turn.
The tester's script needs 5 GB, so a copy split a stopped producer's small index into several tables instead. Version 0.2.0 then returned
116 of 126 outcomes; this version answers `index_lagging` and discards the index.

**Suspected and not real.** A compaction over a corrupt table drops no rows, because its iterator has no sentinels in 7.8.3. It fails,
and the next ingestion discards the index (`CompactionOfACorruptTableDiscardsTheIndex`, `CompactionLosesNoRow`).

**Cost.** None.
