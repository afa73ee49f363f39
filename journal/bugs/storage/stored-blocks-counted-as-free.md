# A restarted holder replayed for minutes beside newer snapshots

**Found by** a model tester of scale. A killed producer had 27 million random keys to replay, and was not ready after 150 s.

**Cause.** Snapshot sync counted only the missing blocks, and did nothing while the holder wrote a snapshot of its own, which a replay soon made due.

**Fix.** The holder measures its replay, and downloads if the rest would take over twice as long as its load at the start. It ends that download once replay would be faster than the load.
A download cancels the own snapshot, and a replaying holder starts one only after three intervals. The [interval](../../decisions/storage/snapshot-costs.md) is shorter too.

**Cost.** A long replay keeps up to three intervals of ids in memory. A start from a standby has measured no load, so it downloads sooner than it should.

**Tests.** `ReplayBesideSnapshotsTest.LongReplayOfStoredBlocksIsSkippedWithASnapshotOfAPeer`, `SnapshotSyncTest.DownloadCancelsTheOwnSnapshot` and `DueSnapshotTest.ShortReplayEndsBeforeASnapshotStarts`.
The first now slows the reads of blocks instead of the commits, of which a replay has few.
