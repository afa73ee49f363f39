# Lent provers, reported queues and unsplit jobs

2027-01-10. It extends [sizing by pace](pace.md). All new figures are simulated.

## Problem

On [shared hosts](../../measurements/four-sites.md) the proving stage took 247 ms at 150,000 transfers a second, against a [floor](segment-size.md#roofline) of 81.
In a later run it took 330 ms: three producers had about 40% of steal time, only 26 of 32 provers got work, and a segment waited 34 ms for a thread.
At 600,000 a second and 20 µs of proving it took 246 ms on idle provers. A block went to 5 of 16 lessees, and a split took 42 ms for segments of 19.

## The model

`SharedHosts` now gives a host one core for each prover thread. Cores, protocol thread and tunnel stall independently, a split costs 7.3 µs a transfer, and links carry 600 to 1,400 Mbit/s.
I fitted it to these means, in ms, so they do not validate it. The first pair of rows has an earlier version of the model, with slower links and costlier splits.

| Code before this change | Stage | Slowest lease | Job | Split | Segment's wait | Segment |
|---|---|---|---|---|---|---|
| 150,000/s, real | 247 | 222 | | | 27 | 39 |
| `--stall-share-max 0.3`, seeds 1 to 4 | 236 (p50) | 210 | 107 | 6 | 20 | 44 |
| 600,000/s, real | 246 | 211 | 112 | 42 | 45 | 19 |
| `--stall-share-max 0.15`, seed 1 | 189 (p50) | 177 | 111 | 44 | 45 | 16 |

## Each change at 150,000 a second

`proofledger-proving-benchmark --witness-costs --stall-share-max 0.3 --scale 4 --warm-up-ms 1200 --duration-ms 2400`, in a build with a temporary switch for each change.
Cells average seeds 11 to 14, on which I did not tune. One run has about 50 blocks, so the p99 is noisy, and differences of a few ms in the p50 are too.

| Version | p50/p99, ms |
|---|---|
| None of the changes | 200/265 |
| **All** | **184/268** |
| Without lending a slow producer's provers to a neighbor | 193/271 |
| Without the lower priority of segments | 192/268 |
| Without sending merges to the site's fastest prover | 194/272 |
| Without correcting estimates by the prover's reported queue | 186/253 |
| Without counting busy time beyond 40 ms fourfold | 186/268 |
| All, with blocks every 25 ms | 168/285 |

If only producers stall, for up to half of the time (`--scale 8 --duration-ms 2000`), all changes together take 161/216 to **128/204**.

The queue reports and the weight of busy time show no gain here. I kept them for what traces of other seeds showed: after one repeat, a queue of 130 ms that the leader did not know lasted 15 blocks,
and the fastest provers ran at 92%. The default block interval stays, because timeouts and expiries count blocks.

The leader picks borrowers by the time from a grant to each producer's commit of that block. A lease's own delay would mix the producer with its provers, and needs a lease.
A producer that floods the provers of its own site now gets a third of their threads instead of an eighth.

## Cheap proofs

Each segment is a job of its own, and a block goes to all lessees before it fills any one's slots. With `--rate 600000 --provers 16 --transfer-cpu-us 20 --scale 1 --stall-share-max 0.15 --warm-up-ms 700 --duration-ms 500`,
one run each, the stage went from 189/228 to **106/109** ms. Witnesses grow by about 12% (calculated).

One real run at that rate collapsed, with a quarter of its proving repeated. Producers had committed 1.2 million transfers beyond the oldest unproven block, so each repeat cost its lessee
about 2 s and made it late in turn. The leader now leases at most 400,000 ahead. Only a unit test covers that.

## A full-size backlog

`--seed 21 --scale 16 --provers 16 --prover-threads 5 --warm-up-ms 1 --duration-ms 30000 --queue-delay-max-ms 600000 --fault erased-leader` proves at half the offered rate, and erases the leader after 7.5 s.
In one run the tail reached 2.25 million transfers, and was final 29.4 s after the load ended, with 0.8 core-seconds of repeated segments. The benchmark's clients never resubmit, so what they sent to the dead leader was not ordered.

## What failed

These used seeds 1 to 4 and the earlier model, in which the old code gave 236 to 240 and the chosen one about 200.

| Option | p50, ms |
|---|---|
| Shares by pace alone | 214 to 260 |
| A delay derived from the pace instead of measured | 202 to 258, by its factor |
| Four small segments at the end of each job, for whichever slots are free | 207, with 12% of merges instead of 9% |
| Segments that do not wait for merges | 212 against 210 |
| Timeouts of at least 250 ms, so that nothing is repeated | 203 against 210 |
| Merges of three children | 241 against 236 |

My first version of lending gave 353. Among its faults, a lease of a single job ran on the borrower's own provers.

## What stands in the way

Twice the floor is 162 ms, and this misses it. The mean lease takes 117 ms and the slowest of a block 178. In traces, the slowest waits for one of 256 segments, which ends 80 to 130 ms after its job arrived
because its core stalled or its slot was still busy. A repeat takes 40 ms from the time that this is known, and the calm provers are too busy to take the work of those that stall.
Without stalls the old code gave 110 ms. Sending partial merges straight to the leader would save an estimated 10 to 20 ms, and was not built.
