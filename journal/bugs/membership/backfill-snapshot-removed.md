# A new snapshot made reproducible receipts unavailable

**Found by** a model tester of the operator fixes.

**How it showed.** Blocks 1 to 1,024 and all indexes were lost, and the cluster restarted under load. No holder served the outcomes of 25 to 41 intact
blocks above a snapshot that existed at the restart.

**Cause.** A new snapshot removed all but the newest two while the backfill still waited to recompute results from the oldest.

**Fix.** The newest snapshot up to the indexed height stays, and so do the two oldest above it, which the holder had when its backfill began.

**Cost.** Up to three more snapshots on disk, until the first snapshot after the backfill.

**Test.** `SnapshotTest.PruningKeepsTheSnapshotsOfABackfill`, `test_new_snapshot_keeps_the_one_that_a_backfill_needs`.
