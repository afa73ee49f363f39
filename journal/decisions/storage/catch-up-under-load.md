# Catching up under load

**Problem.** On 16 producers of 8 cores, with 40 million wallets and 150,000 random keys a second, a killed producer served after 77 s (target 30), and an erased one after 147 s (target 120). That was one run.
The causes below come from its logs and the code. Their shares were not measured.

| Observation | Cause | Change |
|---|---|---|
| Every first forecast of a download was 140 to 213 s, or about 12 MB/s | The ids come first, and the source read their pages one at a time from a cold disk | It starts the reads of the next 512 buckets |
| The rest ran at about 50 MB/s | The source read one chunk and sent one chunk for each turn of its protocol thread, which was 60% busy | Up to 8 reads are submitted, and 4 MiB may be queued. Only the receiver's own batches wait behind them. |
| Sources were 20 ms away | The newest snapshot won | One in the own failure domain wins, unless it leaves over twice the replay |
| A write took 15 to 25 s, with about 10 s of CPU. The slowest host finished none for three minutes. | Each of 3,000 chunks took two turns of the protocol thread. One slow sync of the block log made all later chunks sync and pause. | A step has up to 16 chunks, one for each 2.5 ms since the last step. Contention ends after 0.5 s, which doubles each time that it returns. |
| A cycle took 55 to 100 s | The pause was three times the write's wall time | The factor is 1, and 3 only for the time with a contended disk |
| A replay ran at 250,000 a second | In part, the pages of live batches were read ahead, which took 0.23 cores on other holders and evicts the replay's pages | No read-ahead of live batches during a replay |

The choice between a download and a replay is in [its bug](../../bugs/storage/download-slows-replay.md).

**Cost.** With random keys a holder now writes a snapshot about every 25 s (calculated), which takes about 120 MB/s and a third of a core. The effect on the p99 of 16 hosts was not measured.

**Wrong guess.** I suspected the window of 32 chunks and thread priorities. The window allows 1.6 GB/s at 20 ms, and no thread of a snapshot has a lower priority.

## What still stands in the way

- **A replay executes on the protocol thread.** That thread takes a block over once the next one waits, and also finalizes. One producer's used 26 s for 10.9 million transfers, nearly all replayed, which limits a replay to about 410,000 a second.
- A snapshot's writer encodes and syncs on one thread, and so does a download's, which also decodes every account.
