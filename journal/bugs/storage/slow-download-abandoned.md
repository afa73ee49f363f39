# A snapshot download that progressed was abandoned

**Found by** a model tester of the known limits. At 8 Mbit/s, a download of 32 s took two minutes or more.

**Cause.** A source had to reach 32 MiB/s, and each miss, or lost chunk, started the download from its first byte.

**Fix.** A download ends only without progress, and waits for as long as it has run before it gives up. The source keeps the unacknowledged chunks and answers a repeated request
with its position, which follows the chunks on the connection. So a loss is certain before anything is sent again, and a slow link carries no duplicates.
A source that trickles is replaced only if the forecast exceeds two minutes and another holder may be faster.

**Failed attempt.** Waiting out the timeout after every closed link made the failover from a crashed source take 3 s, which `CrashOfSourceFailsOver` showed.

**Cost.** A new message, and two fields in the request. A source keeps up to 32 chunks and a pruned file for each receiver, for up to 60 s. A silent source costs 3 s instead of 0.5 s.
A source is no longer limited to 400 MB/s. A restart of either side still starts the download again, because holders have snapshots of different heights.

**Tests.** `SlowSnapshotTest.SteadyDownloadOnASlowLinkIsNotAbandoned`, which was an expected failure, `DownloadResumesAfterAnOutage`, `SourceThatTricklesIsReplaced` and `PowerLossAfterAnyChunkLeavesNoUnusableFile`.

**What remains.** The tester's script still fails, on its other condition: the producer does not serve within 180 s. In three runs at 8 Mbit/s, each completed a download and at most one was abandoned.
In the traced run, the replay took over half of the link, so the snapshot took 96 s, and the state was current after 126 s. The restoration of 133 MB of history then filled the link, so the producer stayed degraded.
One block takes about 0.4 s on that link, so fewer requests would not help, and a pause would delay the copies. No fix was tried.
`ReplacedDiskTest.ProducerOnASlowLinkServesWhileItRestoresItsHistory` is expected to fail. The earlier tests delay only the bulk connections, which hid this.
