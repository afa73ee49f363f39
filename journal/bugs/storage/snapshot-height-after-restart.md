# `snapshot_height` was 0 after a restart

**Found by** a model tester of the operator's tools.

**How it showed.** The metric was 0 although snapshots existed.

**Cause.** It counted only the snapshots that the process had written.

**Fix.** It is the height of the newest snapshot that the holder serves, which follows the directory.

**Test.** `test_snapshot_height_survives_a_restart`.
