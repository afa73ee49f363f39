# Shares that follow each prover's pace

> Later: [Provers are lent](shared-provers.md), and the model has a limit on cores.

2027-01-10. It replaces the sizing of work in [one rule for lateness](lateness.md), and the second average of [small delays](small-delays.md).

## Problem

On [shared hosts](../../measurements/four-sites.md) the proving stage took a mean of 356 to 452 ms at 150,000 transfers a second, against a
[floor](segment-size.md#roofline) of 81. Histograms of its steps, on calmer hosts at `c6dddf7e` (one audited run, mean 202 ms), gave:

| Step, ms | Mean | p99 | Floor |
|---|---|---|---|
| The first witness | 4 | 18 | |
| A segment's wait for its slot | 9 | 55 | 2 |
| A segment | 38 | 75 | 29 |
| A job, as the lessee sees it | 80 | 150 | 43 |
| A lease, with its round trip | 113 | 237 | 67 |
| The slowest lease of a block | 164 | 315 | 67 |
| The leader's merges | 31 | 55 | 16 |

Witnesses were not the cause. Shares were uneven, so segments were long and overlapped the next block's. A segment that found no free slot ran as a second wave.

## Method

`proofledger-proving-benchmark --witness-costs --stall-share-max S --warm-up-ms 1500` stalls each thread of each producer and prover for 5 to 30 ms at a time.
A host keeps its share of stalls, which is at most S and has a median of S/5. Witnesses have their real size on connections of 150 to 400 Mbit/s, and the state tree takes time.
Without stalls the old code gives 106/109 ms. The model has no limit on cores, and charges nothing for a split.
Cells are the stage's p50/p99 in ms, averaged over seeds 1 and 2 at S = 0.2, and 1 to 4 at S = 0.5. I tuned on the same seeds. The p99 is about the slowest of 40 blocks, so it is noisy.

## Each change

| Change | S = 0.2 | S = 0.5 |
|---|---|---|
| None | 172/229 | 256/371 |
| 1. Provers report their pace. Leases and jobs follow it, and a delay averaged over 2 s. | 164/220 | 214/282 |
| 1, and the leader merges ranges as they arrive | 159/206 | |
| 1, and a prover sizes segments by when each slot will be free | 156/194 | |
| All three | **148/186** | **191/269** |

The third and fourth rows both lack the old rule that gave a job fewer segments on a partly busy prover. The worst seed at S = 0.5 went from 298/468 to 203/287.

The old estimate was one ratio of measured to expected time, in which a slow sample had the weight 1/2. It mixed slow cores, queues and chance, and depended on the share that it set.
Pace is measured from the start of a segment to its end, so no load changes it. A false report can only shrink the liar's share, and lengthens its timeouts by a bounded factor.

## The regression against 0.2.1

I found no cause in this module. Without `652cd4b5` the old code gives 166/208 and 252/367, which is within the noise of the first row. `8864f9bf` changes
nothing under `reference` by my reading, because a slot then has one thread; I did not run that. The real comparison was one run of each version, on hosts whose steal time
changed: a later run with the same scheduler took 202 ms, against 248 for 0.2.1.

## Slow links

With `--profile dev --provers 16 --scale 32` and S = 0.2, the connections to the provers are the limit. The slow average then saw their queues too late.
A producer now derives each witness's time on the link, without its wait, and takes the slower of link and threads as the pace.

| Version | 400,000/s | 600,000/s |
|---|---|---|
| None | 203/283 | 428/548 |
| The three changes above | 188/280 | 598/726 |
| With a constant 15 µs of sequential time for each transfer in the shares; not kept | 261/384 | 522/678 |
| With the link's pace from every witness | 152/223 | 359/427 |
| From the fastest of the last three | 156/207 | 464/649 |
| From the median of the last three; chosen | **152/198** | **404/584** |

Counting every witness took a paused host for a slow link, and `JitterTest` then refused 14 transfers. At 600,000/s the links of seed 2 are saturated, and its p99 is
810 ms against 632 for the old code; that of seed 1 is 358 against 463.

With saturated provers, five seeds of `OverloadTest.ProversAreTheLimit` had a mean goodput of 3,898 a second with the fastest of three, against 3,917 for the old code. Two of them
missed the test's limit of 3,800 in the drain by 6. Seed 1 did so before a rebase onto unrelated commits, and has 3,929 after it. I did not isolate the cause.

## What failed

| Option | Result |
|---|---|
| Pace with a delay averaged over 0.8 s, plus its deviation, and every overdue lease counted | 217/304 against 212/253 (S = 0.5, two seeds). A stall says little about the next one. Only a block for a single lessee still avoids one that is overdue. |
| Larger shares than the median's for near lessees | 148/199 against 148/186 |
| Segments shorter than their lessee's queue | 151/190 against 148/186 |
| Round trips in lease estimates, in the commit "Add each lessee's round trip to its lease estimates" | Between continents, one run each, the mean went from 169 to 178 ms, at 200,000/s from 324 to 353, and with a site cut off from 281 to 296 |

## Not built

- A stalling producer could lend its provers. Producers that never stall gave 200/254 against 221/297 in an early version at S = 0.5, which bounds the gain.
- At 600,000/s and 20 µs of proving, real hosts spent 28 ms on the sequential split of a job and 30 ms on its transfer, against 15 for a segment. Only smaller witnesses, or a job that is split while it arrives, shorten that.
- A block still waits for its slowest thread. Repeating a segment of 30 ms cannot beat a stall of at most 30 ms.

## A lessee that delivers is not silent

With these changes and the faster failover, `BacklogKeepsAllProversBusyWhenTheLeaderDies` repeated 11 core-seconds, against its limit of 10. No lease was late. Near the
end of the load the leader dropped the leases of the three producers of its own site as silent, because the peer table sees only ordering messages.
The result of a lease now ends that silence.
