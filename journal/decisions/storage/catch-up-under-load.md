# Catching up under load

**Problem.** On 16 producers of 8 cores, with 40 million wallets and 150,000 random keys a second, a killed producer served after 77 s (target 30), and an erased one after 147 s (target 120). That was one run.
The causes below come from its logs and the code. Their shares were not measured.

| Observation | Cause | Change |
|---|---|---|
| Every first forecast of a download was 140 to 213 s, or about 12 MB/s | The ids come first, and the source read their pages one at a time from a cold disk | It starts the reads of the next 512 buckets |
| The rest ran at about 50 MB/s | The source read one chunk and sent one chunk for each turn of its protocol thread, which was 60% busy | Up to 8 reads are submitted, and 4 MiB may be queued. Only the receiver's own batches wait behind them. |
| Sources were 20 ms away | The newest snapshot won | One in the own failure domain wins, unless it leaves over twice the replay |
| A write took 15 to 25 s, with about 10 s of CPU. The slowest host finished none for three minutes. | Each of 3,000 chunks took two turns of the protocol thread. One slow sync of the block log made all later chunks sync and pause. | A step has up to 16 chunks, one for each 2.5 ms since the last step. Contention ends after 0.5 s, which doubles each time that it returns. |
| A cycle took 55 to 100 s | The pause was three times the write's wall time | Only the write is shorter. A factor of 1 failed; see below. |
| A replay ran at 250,000 a second | In part, the pages of live batches were read ahead, which took 0.23 cores on other holders and evicts the replay's pages | No read-ahead of live batches during a replay |

The choice between a download and a replay is in [its bug](../../bugs/storage/download-slows-replay.md).

## Measurements

Four producers shared one disk and 32 idle cores, with 20 million wallets and 150,000 random keys a second. After 35 s one was erased. Old and new ran alternately, without an audit. The new code had a pause factor of 1.

| | Old | New |
|---|---|---|
| p99 of the first 35 s, in ms | 349, 230, 288 | 528, 477, 2,548 |
| Seconds from one snapshot to the next | 32 to 40, or more | 11 to 22 |
| Download of ids, in MB/s | 23, 14, 30 | 32, 35, 38 |
| Seconds until the erased producer served, always by replay | 21.6, 21.8, 21.3 | 21.1, 22.6, 20.7 |

The p99 was worse, so the pause factor is 3 again. The forecasts also applied the rate of the ids to the accounts, which were about five times as fast on the 16 hosts (estimated), so a byte of ids now counts four times.
**Neither correction was measured**, and the larger steps or the expiry of contention may have caused part of the p99.

**Wrong guess.** I suspected the window of 32 chunks and thread priorities. The window allows 1.6 GB/s at 20 ms, and no thread of a snapshot has a lower priority.

## What still stands in the way

- **A replay executes on the protocol thread.** That thread takes a block over once the next one waits, and also finalizes. One producer's used 26 s for 10.9 million transfers, nearly all replayed, which limits a replay to about 410,000 a second.
- Ids download at only about 35 MB/s. The limit was not profiled; the receiver hashes them on one thread.
- A snapshot's writer encodes and syncs on one thread, and so does a download's, which also decodes every account.
