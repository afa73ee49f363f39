# An intact snapshot was deleted after a failed read

**Found by** a model tester of the fixes. It is a regression of [skipping unreadable snapshots](unreadable-sector-crash-loop.md).

**Symptom.** A holder skipped a snapshot at its start because of a transient read error, and deleted it once replay had passed its height.

**Cause.** Each snapshot above the start's state counted as [possibly foreign](foreign-snapshots.md), and was deleted unchecked.

**Fix.** The holder first reads the file, and compares its roots with the final header. It keeps one that matches or is unreadable.

**Test.** `test_replay_keeps_a_snapshot_after_a_read_error` failed without the fix.
