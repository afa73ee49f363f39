# One job for each prover

> Later: The [limit of the tail](tail-limit.md) now follows the proof profile.

2027-01-08.

## Problem

Each segment had its own witness, and each level of merges went back through the producer. At 520,000 transfers a second, witnesses were
255 Mbit/s of a producer's output. On the reference deployment the proving stage took 192 ms against a [roofline](segment-size.md) of 81.

## Options

| Option | Verdict |
|---|---|
| One witness for all segments that a prover gets of a lease. It splits them, proves them and merges them. | Chosen. Five round trips become three, and the only merge tree is the prover's. |
| One witness for the whole lease | Each of the lessee's provers would need all of it |
| Leases for single provers | Not built. It saves one more round trip, but doubles the proofs that all producers verify and the leader merges. |
| A prover caches siblings, and gets only what it lacks | Not built. Each block changes the top 13 to 15 levels, and a prover rarely sees a cold account twice. I estimate 17% of the siblings under Zipf 0.9, for state on both ends of every link. |

A witness stays large because a job eight times as long shares only three more of about 25 levels. The split is untrusted: each segment
is replayed as before. A property test shows that its parts equal the producer's own witnesses byte for byte.

## Result

Four producers 20 ms apart, eight provers of 8 cores, 10 million wallets, 64 home validators, profile `reference`, 15 s runs on shared
virtual machines, alternating, all audited. `c59bf0c` is old and `009070c` new. The new build also has the [lateness rule](lateness.md),
packed transactions and unrelated work on the commit thread.

| Rate | Prover CPU | Old stage, mean/p99 ms | New stage | Old witnesses of the busiest producer, Mbit/s | New |
|---|---|---|---|---|---|
| 37,500 | 65% | 118/158, 130/187, 126/172 | 114/140, 105/125, 109/150 | 86, 93, 91 | 68, 64, 65 |
| 47,000 | 80% | | 139/179 | | 78 |
| 53,500 | 90% | 344/481 | 226/352 | 113 | 87 |

The commit thread went from 0.08 to 0.05 cores, and proofs from 98.8% to 98.3% of the provers' CPU time. Before packing, one pair of runs
gave 155/240 against 149/198 ms, and 98 against 77 Mbit/s. The same build varied by 30 ms between sittings.

The p99 stays under a vote round of 230 ms up to 80%, and not at 90%. The simulator's 16 producers give 97, 97, 113 and 131 ms at 64, 72,
79 and 90%. It flatters high loads, because its merges take no core from a segment.

## A delay that passed from job to job

The first version was hardly faster. I suspected the transfer of 200 KB in one message, but that took about 2 ms. A trace showed jobs of
50 ms that took 75 to 80 ms for up to 17 blocks in a row. One segment had started late. With the merges after it, it held its thread until
the next job had arrived, whose eighth segment then started late too. The old scheduler had hidden this by leaving a thread free.

| Variant, single unaudited runs | 37,500/s, mean/p99 ms | 46,000/s | Simulator p99 at 78, 84 and 90% |
|---|---|---|---|
| None | 153/196 | 148/169 | 96, 128, 144 |
| Segments do not wait for merges | 133/188 | 138/160 | Not meaningful |
| Fewer segments if an eighth of the threads is busy | | | 101, 105, 149 |
| The same up to a quarter (chosen) | 128/184 | 141/177 | 106, 114, 124 |

The real hosts' differences are within their noise. I chose the last row because it removes the cause.

## Proving through a halt

Proving stopped a million transfers above finality, to bound the memory of committed blocks. The limit of the tail bounds that too, so the
cap is gone. Confirmed block proofs no longer count against their sender's quota, which under `stark` was 128 proofs.

On one busy machine, at 50,000 transfers a second and 10 µs of proving each, I paused all validators for 30 s. The 1.4 million waiting
transfers were final about 2 s after they resumed, and the audit passed. A producer's memory grew from 0.16 to 0.87 GB. I did not run the
old version the same way.

## Slow merges

Relays carry one `stark` proof in 4.2 s, and 150,000 transfers a second fill 2.3 blocks a second, so a proof must cover ten blocks. A merge
takes 20 s. The leader now leaves the next eight proofs alone and merges every run of four behind them, concurrently. The queue grows until
its proofs are long enough, and a light load never waits for a merge.

```sh
proofledger-proving-benchmark --profile stark --relays --scale 512 --segment-size 4096 --prover-threads 80 \
  --unproven-transfers-max 60000000 --warm-up-ms 300000 --duration-ms 120000
```

| Version, 2,560 threads | Proven/s | Merge overhead | Utilization | Finality p99 |
|---|---|---|---|---|
| Concurrent merges; stopped after 320 s | About 128,000 | | About 100% | |
| Segments last as long as their lessee's queue | 133,600 | 37.5% | 100% | 177 s |
| A segment is worth at least eight merged children | 162,700 | 18.0% | 91% | 164 s |

The last run keeps up: its proving stage has a median of 92 s and a p99 of 96 s. Proofs end in large steps, so the 120 s window shows 162,700
proven and 142,200 finalized a second. The busiest of its four validators received 0.50 Mbit/s, and the view did not change. I did not find
out why the leader's provers were only 46% busy, or why 0.7% of the segments were proven twice.

Small segments had looked free while threads were idle, but their merges used up the threads. The tail holds over 20 million transfers, so
`unproven_transfers_max` must be raised, with memory to match. One simulated transaction stands for 512, so the run does not exercise the
sizes of witnesses, nor the limit of 8,192 transactions in a job.
