# A failed read during ingestion listed payments twice

**Found by.** A model tester of the storage, on version 0.2.0.

**Symptom.** After one `EIO` on `index/staged.table` and a restart, statements and streams repeated entries, with wrong balances, for
good.

**Cause.** RocksDB 7.8.3 does not check the iterator that finds an ingested table's key range (`GetIngestedFileInfo`). The table got an
empty range, so `Get` returned the previous metadata while iterators saw the new rows. The producer indexed those blocks again.

**Fix.** The index reads a staged table completely, and RocksDB verifies and inspects that copy, so the unchecked reads cannot fail.
The metadata is read back after each ingestion. For indexes that 0.2.0 has damaged, a start rejects a table without a key range or an
outline above the metadata, and queries reject overlapping rows, discontinuous totals and a missing outline. Each finding rebuilds the
index, as does a failed read of a stored file. A first attempt reported failed reads to RocksDB as corruption; it asserts an I/O error
for `IDENTITY`, and aborted.

**Test.** `tests/history/outcome_database_fault_test.cpp`. `FailedAccessTest` fails each read, write and file sync of a creation,
ingestions, look-ups and a compaction in turn. It also showed that a failed write can discard the index: RocksDB deletes a table that
its manifest already lists. The tester's script injected into `pread`, which no longer reads that file. With the failure moved to
`fread`, the producer exits with 1 and then answers correctly.

**Suspected and not shown.** RocksDB's pull request 12257 fixes an ingested key that gets an older sequence number under universal
compaction, and 7.8.3 has that code. By reading, it needs a sorted run that the new table does not overlap. Every table of blocks
shares the metadata key with all earlier ones, so it cannot hide the metadata. The one-row table of the pruned height could take that
path. Ingestion now holds a RocksDB snapshot, which forces the newest number. `NewestMetadataAndPrunedHeightSurviveCompactions` passes
with and without that.

**Cost.** Each table is read once more, and is in memory during its ingestion. One transient read error rebuilds the whole index. The
format is unchanged.
