# A proposal waits for a proof that would just miss it

2027-01-10. All figures are simulated.

## Problem

Two proposals are in flight, so one leaves every half round. A block can be committed by the proposal that follows its first certificate, if it is proven by then. Under the profile `reference` its proof
takes about 130 ms and a round 115, so most blocks just missed that proposal, and waited 40 ms for the next. [At full size](../../measurements/where-the-time-goes.md#what-stands-in-the-way) the mean wait was 34 ms.

A third proposal in flight would shorten every wait, but [exceeds a validator's budget](../network/collectors-and-bypass.md#what-stands-in-the-way). A deferral changes no voting rule, since a leader may always propose later. So the model is unchanged.

## Options

On the code before the [collector](../proving/collector.md), seeds 41 and 42, p50 / p99 in ms. The first column runs from submission to receipt. The second runs from ordering to finality, with rounds of about 150 ms on hosts that stall for up to 30% of the time.

| The proposal waits | Calm hosts | Stalling hosts |
|---|---|---|
| Never | 340 / 372, 339 / 372 | 480 / 545, 435 / 515 |
| Up to half a round, if it would commit nothing | 340 / 372, 339 / 372 | 475 / 550, 435 / 550 |
| Up to a quarter of a round, for its justify's order tip | 311 / 364, 300 / 342 | 490 / 600, 460 / 605 |
| Up to half a round, likewise | 304 / 357, 305 / 351 | 495 / 630, 455 / 620 |

The second row never waited on calm hosts, because an older block was always ready. A wait that times out only delays the ordering of newer blocks, which cost up to 105 ms at the p99.
So the leader waits only if each of the last 16 proofs would have been in time. On those stalling hosts, seeds 51 to 53 then gave the same figures as without it.

## Result

By itself, p99 in ms without and with the deferral:

| Case | Before the collector, seeds 51 to 53 | With it, seeds 61 to 63 |
|---|---|---|
| Nearby sites | 356, 383, 382 → 346, 385, 356 | 347, 346, 347 → 345, 350, 345 |
| A fifth of the stake offline, 1% packet loss | 431, 437, 455 → 389, 401, 379 | 402, 401, 421 → 402, 401, 377 |
| Hosts that stall for up to 5% of the time, from ordering | 430, 415, 430 → 430, 425, 440 | 405, 450, 410 → 380, 410, 380 |
| Across continents | 768, 795, 787 → 768, 820, 804 | 768, 770, 766 → 781, 779, 750 |

The gain depends on the ratio of a proof to a round, and is small: about 30 ms where that is slightly above 1, and nothing elsewhere. Across continents the p99 rose in four runs of six, by up to 25 ms, and the median fell by up to 11.
With a tenth more proving at 100,000 transfers a second, the mean from proof to release is 123 ms instead of 167; `ProofThatJustMissesAProposalWaitsForNoOther` tests that.

```sh
proofledger-deployment-benchmark --validators 40 --scale 64 --seconds 4 --warm-up-seconds 3 --seed 61
proofledger-proving-benchmark --scale 32 --duration-ms 6000 --warm-up-ms 2000 --validator-latency-ms 70 --stall-share-max 0.05 --witness-costs --seed 61
```

## Wrong guess

I expected it to remove the 34 ms of the shared hosts. Their proofs vary too much: one late proof in 16 turns it off.
