# What an audit costs

2027-01-10.

**Problem.** Auditing 60 million transfers on 16 hosts took about 4 minutes. Each signature shard fetched and replayed every block, so the holders served the history 16 times,
while their own hosts ran 16 replays.

## Options

| Option | Verdict |
|---|---|
| One shard replays; the others fetch only their own blocks (`--signatures-only`) | Chosen. A signature is checked against the key in its transaction, so it needs no state. The holders serve the history about twice. |
| Audit during the load (`--follow`) | Chosen. The end of a run leaves only the last seconds. |
| Sum the supply from the executor's records instead of copied accounts | Chosen, because each round of `--follow` does it. The copies took about 1.5 s of CPU for 8 million accounts in a profile. |
| Hash a block on another thread while the next one executes | Tried in the parent of the commit that added this file, and removed: see below |
| Give each shard a range of heights | Each still has to execute everything below its range, because holders keep no old snapshots |

## Results

An AMD EPYC with AVX2, 4 producers on the same machine, 4 million wallets and 20.6 million transfers. The audit had 8 cores and the shard 0/16 or 1/16; the first two ran alternately.

| Audit | Seconds | CPU seconds |
|---|---|---|
| Serial replay | 15.9, 15.4, 16.7 | 44, 44, 46 |
| Hashing beside execution, on a new thread for each block, and the new sum | 16.8, 21.5, 16.8 | 51, 57, 52 |
| `--signatures-only`, one run | 1.6 | 10 |

I expected the second to save a third, because execution is 45% of the replaying thread in a profile. I did not find out why it did not: the suspects are the cold caches of each new thread, and
the rate at which one client fetches blocks. The serial replay does 1.3 million transfers a second, with 2.2 µs of CPU for each. All 8 cores would allow 3.6 million, so it is 2.8 times from that limit.
The 4 minutes were thus mostly not the replay itself; they have not been measured again.

With `--state-directory`, a snapshot of all accounts follows every 8 million transfers. With 40 million wallets that probably keeps `--follow` from holding 600,000 a second, which was not measured.

## Growth with the history

The same cluster, with a snapshot every million transfers, and the functions of `bench/restart_benchmark.py`. The restarted producer had 8 cores. The audit was the second of the table above.

| Transfers | A killed producer is ready after, s | A resumed audit of 200,000 more, s |
|---|---|---|
| 2 million | 1.19, 0.75, 0.69 | 2.22, 1.73, 1.92 |
| 20 million | 1.15, 0.86, 0.83 | 1.77, 1.81, 1.78 |

The median time to ready grew by 15%, within the spread of one size, and the resumed audit did not grow.
