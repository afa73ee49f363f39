# Admission: all lanes pace by the same backlog

2027-01-10. It amends the [credits](admission-credits.md).

## Problem

With saturated commit threads on sixteen hosts, producers degraded themselves, and 7% of the light senders' transfers met a refusal. `CommitOverloadTest` gives eight simulated
producers a commit cost for each transaction. With equal costs nothing was refused, which is why four real producers had not shown it. A difference of 3% between neighbours sufficed.

- Each lane counted its *own* commit lag as the queue. A slow host throttled its lane to nothing, which saves it an eighth of its work, and the fast lanes took that share.
  So the cluster ran at the leader's rate, and every slower host fell behind.
- A host that had fallen behind by 350 ms refused all its open submissions.
- Before any measurement, the window was the provers' nominal rate times the target delay. With cheap proofs that is 5 s of commits, and clients have that much after an outage.

## Options

| Option | Verdict |
|---|---|
| Pace by the slowest serving producer | Not built. Pacing keeps its lag below the limit for degradation, so one slow or lying host would set the rate for ever. |
| Report each commit thread's measured rate | Not built. Small blocks underestimate it, so a step from idle would meet a slow start. |
| Use the finalized heights that the statuses already have | Not built. They are up to 100 ms old, and the vote rounds hide another 250 ms of lag. |
| **Each producer reports its local backlog, which is 0 when it keeps up. A lane adds that of two-thirds of the candidates, or the leader's.** | Chosen. The leader's counts only up to what is proven and not released, so a lie adds at most a constant delay. |
| Never degrade for a commit lag | Not built. The slowest third must lose its clients, since its lag is unbounded. |
| **Such a producer first reports not ready, and refuses only 2 s later** | Chosen. Clients poll every 250 ms. One that finalizes nothing for 300 ms, or has no local backlog, still refuses at once. |
| **The window starts at four full blocks, and grows to twice what was proven in a target delay** | Chosen. That is above the nominal window of the reference profile, and covers a step from idle to 600,000 a second. |

## Measurements

Simulated: 12 s at twice a capacity of 4,000 a second, with 24,000 light transfers. Each cell has the light p99 in ms and the light transfers that met a refusal, for one seed.

| Step between the hosts' rates; seed offset | Before | Shared finalization lag, and the delayed refusal | Also the shared commit lag |
|---|---|---|---|
| 3%; 2 | 1,169; 588 | 1,197; 18 | 1,102; 7 |
| 3%; 7 | 2,489; 564 | 1,474; 213 | 1,290; 133 |
| 10%; 2 | 2,872; 1,241 | 1,608; 155 | 1,345; 15 |
| 10%; 7 | 3,844; 1,019 | 2,080; 133 | 1,044; 16 |

The last column also had three [experiments against stalls](admission-jitter.md#later-refusals). Goodput stayed at 99% or more of the rate that two-thirds of the hosts have.

After a power loss of 8 s with a capacity of 1.75 times the peak, the first window and the longer timeouts together lowered the longest tail from 20,868 to 10,915 transfers. Without them, the first four seconds drained at 1.26 and 0.7 times the peak; with them, every two seconds reach 1.5.

Real processes ran once, without a baseline: four producers on three shared cores, 20,000 random keys a second for 12 s, with evicted pages. It refused 10,567 heavy transfers and no light one, at a light p99 of 901 ms, without a view change. The audit passed.

## The drain's goodput

`CommitOverloadTest` measured 3,768 a second in the drain with equal hosts, against a limit of 3,800. No capacity was lost: from the end of the overload to the last receipt of its excess, 7.25 s later, the rate was about 3,990.
The receipts of a vote round arrive together, up to 1,200 at once, and moving one end of the window by up to 275 ms gave 3,768 to 3,858. The test now averages the count over 500 ms around each end, which gives 3,878 to 3,900 for the same moves.

| Step | Drain with `PROOFLEDGER_SIMULATOR_SEED` 1 to 6, between two instants | Averaged |
|---|---|---|
| 0% | 3,768; 3,929; 3,935; 3,931; 4,077; 3,916 | 3,899; 3,950; 3,893; 3,943; 4,021; 3,974 |
| 10% | 3,923; 4,371; 4,163; 3,851; 3,658; 3,990 | 3,944; 4,342; 4,219; 3,824; 3,608; 4,029 |

A wrong guess: the heaviest sender's windows take 1.3 s to grow after the overload, but the queue covers that. Faster growth raised the resends by 7 to 23%, and moved the drain by -49 to +119 a second on five seeds.
The 3,608 with unequal hosts is a real miss, whose cause was not traced.

## Cost

The capacity is that of the two-thirds quantile instead of the leader's: 3,960 instead of 5,233 a second in the last row, where the difference had been a growing lag of six hosts.
`HolderStatus` has 8 more bytes. A slow leader still sets the rate, and is not replaced for that.

## What remains

- The remaining refusals are `overloaded`, and probably arise because lanes have equal shares: the neighbour of a lagging producer gets the light senders of both.
- A full lane still refuses regardless of the sender's rank, apart from its last 256 transactions.
- The queue of a backlog stays at about 2 s while it drains, probably because a new process takes its first, queued delay for the base delay.
- A producer whose *execution* lags still throttles only its own lane.
- Light senders wait up to 1.6 s in the first two seconds, and their p99 is 1.0 to 1.3 s against a target of 1.
