# Readiness ignored corruption that nobody had read

**Found by** a model tester who reproduced the limit that [history-readiness](../../decisions/storage/history-readiness.md#signals) had listed.

**How it showed.** With one block corrupt on four of five holders, all stayed ready. Replacing the fifth disk lost the block.

**Cause.** Readiness rested on the listing of the files. A scrub ran once an hour, and a start did not wait for its first.

**Fix.** A process is ready only once it has read every stored block. That first pass has no rate limit. Later passes start every 10 s,
or one after another, so a ready holder has verified each block within about one pass.

A check on demand, before each replacement, was the other option. It is no fresher: its first block was also read one pass before its
answer. And every orchestrator that uses `/readyz` would have gone on as before. Damage after a block's last read stays unknown until the next one.

**Tests.** `HistoryRestorationTest.CorruptionThatNoClientReadsIsRepairedWithinSeconds` and
`HistoryRestorationTest.RestartedHolderIsReadyOnlyAfterReadingEveryBlock`. My first form of the second passed without the fix, because the
pass ended before the holder had caught up; it now has a slow disk. The tester's script passes with two and with four corrupt holders.

**Cost.** After a restart, `/readyz` waits for a read of the whole history; `/servingz` and attestations do not. Above a million
transactions, a holder now reads 15 MB/s all the time, as it did above 360 million.
