# A sharding producer's backup lacked the blocks above its snapshot

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** A backup that lasted longer than `unsharded_block_count` blocks verified, but a cluster restored from it could not replay to its final height.

**Cause.** The producer took a newer snapshot, and removed a segment before the backup reached it. Only pruning made a pass repeat.

**Fix.** A pass also repeats if it lacks a segment between its snapshot and its last header, and the source has a newer snapshot.

**Test.** `test_pass_is_repeated_if_blocks_above_its_snapshot_are_removed` in `tests/cluster/test_backup_content.py`.

**Cost.** Such a backup takes more passes, and fails with `backup_too_slow` after 20.
