# One prover collects a block's proofs

2027-01-10. It extends [lent provers](shared-provers.md). Figures are simulated unless they say otherwise.

## Problem

[At full size](../../measurements/where-the-time-goes.md#what-stands-in-the-way) a block was proven 81 ms after its last segment. That segment passed two merges on its prover,
one at its lessee, and one or more at the leader. Each merge was a round trip between hosts that stall.

## Method

`proofledger-proving-benchmark --witness-costs --stall-share-max 0.3 --scale 4 --warm-up-ms 1200 --duration-ms 2400`, with temporary log lines and switches.
The table has means in ms from a block's grant, over about 150 blocks of seeds 1 to 3, on which I tuned. Equal code differs by about 5 ms after any change of timing.

| Version | Last segment ends | Leader has all parts | Block proven |
|---|---|---|---|
| Before | 127 | 169 | 185 |
| Lessees forward their job proofs unmerged, and the leader merges them | 127 | 162 | 179 |
| Also, a late job returns its proofs unmerged | 122 | 145 | 175 |
| Also, lessees send all proofs to a collector, chosen for each block | 168 | 180 | 196 |
| The collector stays, and its load counts in its pace (seeds 1 to 6, p50) | | | 180 |
| **The collector gets no segments** | 125 | 144 | **155** |

## Design

- A job is late once it has taken its queue, one segment and the cost of 12 merged children. It then merges the adjacent proofs that it has, and returns each further one at once.
- The leader names a prover of its own failure domain in the leases. That prover merges whatever is adjacent, so about 10 ms follow the last part, and the leader handles only the result.
- Lessees still announce every proof to all producers. So the table of leases, the bans and a new leader work as before, and the leader merges by itself if the collector is 24 ms late.
  It checks the result's first checkpoint and its block. Any producer can spoil a collection without blame, so a failure suspends collections for 0.2 to 30 s.
- A repeat now covers only the part of a lease that is missing.

Cheap merges, slow merges, a block for one lessee and a backlog have no collector and no partial results.

## Result

| Stage, p50/p99 in ms | Before | After |
|---|---|---|
| Seeds 1 to 3 | 172/206, 196/262, 188/228 | 146/182, 160/230, 150/200 |
| No stalls | 98/104, 96/100, 98/102 | 94/96 each |
| 192 threads, as after the loss of a site, `--stall-share-max 0.25` | 172/208, 250/356, 220/292 | 162/224, 232/314, 192/240 |

The first two rows predate the last two conditions under "Wrong guesses". Real processes on an idle 32-core machine, three alternating audited runs of
`bench/key_benchmark.py --keys none --rate 14000 --seconds 12 --producers 8 --provers 8 --validators 8 --site-profile regional --wallets 100000 --proof-profile reference --set prover.thread_count=3`:
the stage's mean/p99 went from 92/133, 93/129 and 93/129 to 89/121, 88/124 and 88/113 ms. The median transfer stayed at 189 ms, and provers took 1% more CPU time.

## A failing site

`proofledger-deployment-benchmark --validators 40 --scale 32 --seconds 10 --warm-up-seconds 1 --fault pause --fault-site 2 --seed 41 --set proof_profile.transfer_cpu_us=N`, with 6 s up to N = 1,200, one run each:

| N | 20 | 1,000 | 1,200 | 1,300 | 1,400 | 1,500 |
|---|---|---|---|---|---|---|
| Segments' share of the remaining 192 threads | 2% | 78% | 94% | 102% | 109% | 117% |
| Slowest transfer, ms | 633 | 770 | 731 | 1,097 | 1,675 | 2,306 |

The old code is within 90 ms of each. So the latency grows only once the provers are saturated. I did not reproduce the 6.4 s of the real run.

With the leader's site stopped for 80 of every 100 ms, on the machine above at 150,000 transfers a second and 20 µs of proving, the leader was replaced after 0.5 to 1.3 s. The slowest transfer took
960 to 1,317 ms before and 997 to 1,323 ms after, so the 2.9 s of separate hosts did not appear.

It costs messages: each producer receives and verifies the proofs of 30 jobs and their parts for a block, instead of 15. The members' messages changed.

## Wrong guesses

- **Partial results would suffice.** They moved the wait to the leader, whose 30 to 50 merges for a block each passed its own stalls.
- **The collector could also prove segments.** Its merges take about half of its time, and its segments then ended last, whether or not its pace showed that.
  With 16 provers the opposite holds, 127 against 152 ms, although a fault in that trial sent an excluded prover's share to its neighbors. So it is exempt only from 24 provers on.
- **A collector always helps.** With every prover at a third of its speed, all jobs are late, and the p99 rose to 652 ms. A single prover under a flood of jobs fell behind.
  So the collector's merges must run at two-thirds of their speed, and the block must be one wave on the provers of several producers.

| No gain | Block proven |
|---|---|
| A job is late after 8 children instead of 12, and the collector always merges pairs | 164 |
| Half of each lessee's measured delay in the shares | 160 |

## What stands in the way

The roofline is 81 ms, and 1.5 times that is missed. Half of the segments end at 65 ms and 90% at 84, but the last at 125. It is usually one segment whose core stalled two or three
times, on a host whose other cores had finished. A repeat on those cores would compete with the next block, which arrives about when the delay is known; I did not build it.
The calm provers already run at about 90%, so they cannot take more.

A lease needs no round trip after the block: the leader sends both, and `lease_wait` has a mean of 0.5 ms. Results that bypass the lessee would save about 2 ms, and lose the check by which a lessee answers for its provers.
