# Slow lessees

> Later: [One rule for lateness](lateness.md) replaced these mechanisms, and provers now [merge their own segments](prover-jobs.md).

2027-01-08. On the reference deployment the proving stage took 284 ms on average, against 93 ms in the simulator. Nothing
measured where the difference went, and two earlier guesses had been [wrong](../../measurements/reference-deployment.md).

## Measurement

A temporary build on `9f88503` logged every step of every lease. It ran on 16 producers, 32 provers and 4 load hosts, with only 32
validators, at 150,000 transfers a second, and switched between variants every 9 s without a restart. It was not audited.

| Step, shipped behavior, first 9 s | Mean, ms | p95 | p99.5 |
|---|---|---|---|
| Lease received to block executed | 1 | 4 | 11 |
| To the last witness | 7 | | |
| A segment: transfer and return, queue, proving | 8, 1, 33 | 18, 3 | 32, 28 |
| A merge: transfer and return, queue, proving | 5, 1, 9 | 12, 8 | 25, 26 |
| One lease, as the leader sees it | 112 | 161 | 202 |
| The slowest of a block's 16 leases | 168 | 206 | 232 |
| The leader's merges | 30 | 52 | 65 |
| The block | 198 | 252 | 281 |

A typical lease is near its roofline. The block is not, because it waits for the slowest of 16. The slow ones were always the same
few producers, and their virtual machines lost 10 to 33% of their time to other tenants. Provers lost under 3%, and a producer
retransmitted 70 TCP segments in 80 s, so neither the provers nor packet loss were the cause.

| Variant, in order of time | Block, mean / p99.5 ms | Queue of a merge, p99.5 ms |
|---|---|---|
| As shipped | 198 / 281 | 26 |
| A lease counts as queued only at three times its expected duration | 184 / 234 | 26 |
| Merges start beside the segments | 176 / 252 | 0 |
| Both | 191 / 304 | 0 |
| Both, all threads leased, segments at nice 10 | 195 / 299 | 0 |
| The same under `SCHED_IDLE`, in two forms | 222 / 403 and 243 / 339 | 0 |
| The same with 25 ms blocks; with eight-way merges | 271 / 425; 412 / 639 | 0 |
| As shipped, again | 281 / 465 | 29 |

The last row shows that the hosts' contention grew during the run, and swamps the differences. Only the last column is evidence. I
should have alternated the variants.

## Options

Replaying the logged lease durations gives the slowest lease of each block, had the leader left out the producers with the
highest moving average. It ignores that the others' shares would grow, by up to 11 ms.

| Producers left out | Calm 25 s, mean / p99 ms | Next 36 s | Last 9 s |
|---|---|---|---|
| 0 | 158 / 210 | 179 / 317 | 235 / 394 |
| 2 | 143 / 209 | 151 / 211 | 189 / 305 |
| 4 | 135 / 194 | 141 / 196 | 148 / 279 |

| Option | Verdict |
|---|---|
| Hedge late leases sooner | A repeat that starts at the p90 ends after 200 ms, so it trims only the extreme tail |
| Lend a slow producer's provers to another | Doubles that producer's burst of witnesses, and needs leases that name provers |
| Merge a lease's segments on the prover | Not built. It saves two of five round trips, about 11 ms on average. |
| Shares that finish together, from each lessee's measured delay | Chosen. Leaving a producer out is its limit case. |

## What failed on the way

- Giving the fastest lessees larger shares raised the simulator's p99 from 94 to 133 ms. Producers in the leader's failure domain got
  48 ms of segments every 50 ms, and their merges then delayed the next block. Nobody now gets more than the median lessee.
- A lessee that was slightly slower once never got another lease on an idle ledger, and so was never measured again. Every delay
  that costs a producer work now also makes it a candidate for a probe.
- A probe is a duplicate, so that a block never waits for it. Letting the estimate decay instead would delay a block with each trial.

In the simulator, where no host is slow, the p99 at peak stays at 94 ms. With one prover at a third of its speed it falls from 101 to
94 ms, and at 200,000 transfers a second from 112 to 106 ms. At 20,000 a second the median falls from 70 to 58 ms and the p99
rises from 71 to 80 ms. [The reference deployment](../../measurements/reference-deployment.md) has the effect on real hosts.
