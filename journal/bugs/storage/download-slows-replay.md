# A snapshot download slowed a replay that would have ended sooner

**Found by** a run on 16 hosts with 40 million wallets. After a restart of all nodes, producers that started a download served after 26 and 54 s, and the others after about 10. An erased producer loaded a snapshot, and then started three more downloads.
The slowest host did not serve within 150 s. Its log was lost, but two minutes earlier its newest snapshot had been 3,200 blocks old, so it probably faced a long replay too.

**Causes.**
- A download that followed a timeout, or was forecast to take over a minute, limited the replay to one block at a time, even from the own disk. That also ended the prefetching of ids.
- A download ended only when the replay was within one load of its height, whatever its own forecast was.
- Missing blocks justified a download by their number alone, although the last download had just been measured. The replay's rate also counted a loaded snapshot's blocks as replayed.
- Free space was checked only at the start of a download.

**Fix.** A download continues only while it is forecast to end before the replay, and another starts only if the measured durations favor it, or the replay stalls. Reads of the own disk are never throttled. Each chunk checks the free space.

**Tests.** `ReplayBesideDownloadTest`, and `SlowSnapshotTest`'s `BlocksOfTheDownloadAreReplayedWithoutAnotherDownload` and `DownloadEndsBeforeTheDiskIsFull`.

**Cost.** A replay whose later blocks are much larger than its first ones can abandon a download, and start it again. No format or message changes.
