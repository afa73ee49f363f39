# Producers pruned receipts that no archive could serve

**Found by** a model reviewer of the code, and reproduced by a model tester of the operator's tools.

**How it showed.** The archives had [skipped the blocks after a lost one](lost-block-drops-later-receipts.md). The producers pruned
those blocks, and three of four confirmed transfers then had no receipt anywhere.

**Cause.** A heartbeat gave the indexed height, but not the gap below it. Custody checks cover blocks, not their results.

**Fix.** Heartbeats carry the gap. An archive counts for a range only if its gap has no height there that the pruning producer has indexed.

**Tests.** `RetentionTest.PruningStopsBeforeAGapInAnArchivesIndex`.
`HistoryRestorationTest.ReplacedDisksKeepTheReceiptsOfTheBlocksAfterALostOne` checks that a real gap is reported.

**Cost.** 16 bytes in each heartbeat.

**Not a bug.** The same review noted that an archive can pass a custody check by fetching the block from another. Only a lying one does,
because the shipped program answers from its disk. Pruning needs four archives so that one may lie.
