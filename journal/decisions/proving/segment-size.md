# Segment size, merge arity and lease size

> Later: [One rule for lateness](lateness.md) replaced steps 3 to 6.

Decided 2027-01-08.

## Problem

At 150,000 transfers/s the provers are 64% busy, yet a block took 142 ms (p50) and 174 ms (p99) from ordering to its proof.
One prover at a third of its speed raised the p99 to 346 ms.

## Method

`proofledger-proving-benchmark` runs the shipped nodes in the simulator: 16 producers in four failure domains 20 ms apart,
32 provers of 8 threads, 4 validators, profile `reference`. Proofs and job queues cost virtual time. Execution, hashing and
bandwidth cost none, so real machines will be slower. Latency is sampled each millisecond at the leader.

By default one transaction stands for 8 transfers and costs 8 ms, and segment sizes are divided by 8. At peak load the
unscaled run agrees: 140/175 ms before and 93/94 ms after, against 142/174 and 93/94. At 200,000/s it does not, because
rounding 43 transfers up to 48 costs 175/197 ms instead of 108/111, so that column uses scale 2. Other seeds gave 133/159 and
141/159 before, and 93/94 after. All other figures are single runs. Every row is in `docs/data/proving.csv`.

## Roofline

| Part | Time |
|---|---|
| 7,500 transfers on 256 threads | 29 ms |
| Four levels of merges with four children | 32 ms |
| The lease to another failure domain, and the proof back | 20 ms |
| Total | 81 ms |

The result is 93 ms. Of the difference, 3 ms is the price of the threads that stay free for merges. I attribute the rest
to building 15 witnesses in turn and to five local round trips with verification, but did not measure those apart.

## Each change

Each row adds one change to the row above. Figures are p50/p99 in ms; an empty cell was not run.

| Change | Commit | 150,000/s | 40,000/s | 200,000/s | Slow prover | Paused prover |
|---|---|---|---|---|---|---|
| Original, with segments of 32 | | 142/174 | 91/91 | 220/270 (scale 8) | 205/346 | 183/449 |
| 1. Choose lessees by expected queue time | ee0541d | 100/101 | 91/91 | 223/275 (scale 8) | | |
| 2. Segments of 16 to 64, so that a block is one wave | 52b5151 | 100/101 | 80/81 | 159/159 (scale 8) | | |
| 3. The leader gets a smaller lease | fe6ae8f | 96/97 | 72/74 | 150/151 (scale 8) | 242/319 | 234/520 |
| 4. Stragglers' threads are not offered; jobs fill free threads first | 8c7c909 | 96/98 | | 150/201 | 96/98 | 97/493 |
| 5. Each lessee keeps a thread for merges | 16d79e4 | 94/95 | 72/73 | | 101/102 | 100/473 |
| 6. A silent prover's jobs are all repeated after 100 ms | ed34cf7 | | | 153/165 | 101/102 | 100/260 |
| 7. A lease's merge waits only for its own children | 8907915 | 93/94 | 72/72 | 108/111 | 100/101 | 100/259 |

Steps 5 and 6 together also took 175,000/s from 145/146 to 100/101. The last version, which includes unrelated fixes to
lease timeouts, has 100/225 with a paused prover.

Step 8: a dead producer's provers go to a producer in their own failure domain (4013cdd). In a run that kills the leader at peak
load, this took 152/419 ms to 99/360.

A lone transaction takes 9 ms at scale 8, of which 8 ms is its own proof, before and after. Blocks of 30 transfers went from 33
to 21 ms, and blocks of 250 from 48 to 37 ms. Small segments raise the merge overhead to 17%, but only while threads are idle.

### Wrong guesses

- I expected the leader's merges, waiting behind segments, to be the main loss. It was the choice of lessee: a lease
  whose proof was in transit counted as load, so the one producer without a lease got two of the next block.
- Step 3 did not reserve threads as intended. The lessee chose the segment size, and spread the smaller lease over all its
  threads. Since step 5 the lease names the size.
- I expected nothing from step 7, because the segments of a wave end together. They do at peak load, where it gains 1 ms.
  At 200,000/s some segments start late, behind merges, and waiting for them made every merge miss its free thread.

### Not built

- Merging the leader's range proofs as they arrive. The last one still has two levels above it.
- Larger leases for the leader's own failure domain, which would save about 5 ms by calculation. The scheduler would need
  measured round trips.

## Maximum segment size against arity

150,000/s, blocks every 50 ms. Each cell is the p99 in ms and the merge overhead. The minimum size is a quarter of the maximum.

| Maximum | Arity 2 | Arity 4 | Arity 8 | Arity 16 |
|---|---|---|---|---|
| 16 | 203, 25.1% | 135, 17.1% | 126, 15.1% | 153, 13.4% |
| 32 | 288, 12.7% | 94, 8.6% | 131, 7.6% | 168, 6.8% |
| 64 | 105, 10.0% | **94, 8.5%** | 131, 7.6% | 168, 6.7% |
| 128 | 105, 10.0% | 94, 8.5% | 131, 7.5% | 168, 6.7% |
| 256 | 284, 6.2% | 164, 4.3% | 206, 3.7% | 181, 3.4% |

Arity 4 wins: a larger one saves under 2% of CPU and costs 37 ms or more. I chose 64 over 32 because it keeps higher loads in one
wave and halves the overhead of a backlog, and over 128 because small blocks get smaller segments.

## Block interval

| Interval | p50/p99 | Merge overhead | With a slow prover |
|---|---|---|---|
| 25 ms | 77/78 | 17.0% | 125/146 |
| 35 ms | 84/85 | 11.4% | |
| **50 ms** | 93/94 | 8.5% | 100/101 |
| 100 ms | 125/125 | 4.3% | |

A transfer also waits up to one interval for its block, so 25 ms would take 41 ms off the p99. With a slow prover it would
add 20 ms instead, and it doubles the merge overhead and the headers that every validator receives. The default stays 50 ms.

## Backlog

The load is twice the capacity, which is 256 threads less 4.4% for merges, or 245,000/s. Runs last 3 s at scale 16. The tail is
limited to 400,000 transfers, so that ingress refuses the excess. Goodput counts whole blocks, so it is accurate to about 2%.

| Case | Prover utilization | Goodput | Repeated core-seconds | Utilization of the first leader's provers |
|---|---|---|---|---|
| Original, with a capacity of 236,000/s | 99.4% | 239,000/s | 0 | 99% |
| No fault | 100.0% | 250,000/s | 0 | 100% |
| Slow prover, before step 8 | 97.6% | 248,000/s | 1.5 | 100% |
| Leader killed | 99.6% | 247,000/s | 3.5 | 97% |
| Leader killed, default tail limit | 97.5% | 236,000/s | 2.6 | 97% |

Repeats are under 0.5% of the 768 core-seconds of a run. Only repeated segments are counted, not repeated merges. Larger segments
made a killed leader more expensive: the original repeated 1.3 core-seconds.
