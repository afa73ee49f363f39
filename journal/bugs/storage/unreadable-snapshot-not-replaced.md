# A running holder never replaced its unreadable snapshot

**Found by** a model tester of the fixes.

**Symptom.** An early block was lost, and a sector of the only snapshot became unreadable. No other holder could sync, and the holder's next restart lost the only state.

**Cause.** `SnapshotServer` removed only a corrupt file. An unreadable one remained the served snapshot, so no new one was requested.

**Fix.** The server marks the file as [unreadable](snapshot-read-not-retried.md). The served height falls, so the holder writes a new snapshot.

**Cost.** A transient error causes an unnecessary snapshot.

**Test.** `test_running_holder_replaces_an_unreadable_snapshot` failed without the fix.
