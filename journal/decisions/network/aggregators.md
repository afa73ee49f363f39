# Aggregators

2027-01-09.

> Later: [Collectors, the bypass of relays and unverified sums](collectors-and-bypass.md) replace several of these choices.

## Problem

A transfer waits for about two and a half vote rounds, and a round through relays crosses four home links. With hubs and direct links it took 170 ms, and the producers' 20 Mbit/s were used up.
Faulty relays delayed transfers by up to 9 s, because finality waited for the last validator to find a fallback.

## Measurements

All are simulated. `proofledger-deployment-benchmark --seconds 10` has 400 validators, and gives the p99 from submission to receipt, in ms, for seeds 1, 2 and 3. The first two rows are from `c6919f15`.

| Path | Regional | Global |
|---|---|---|
| Relays, hubs and direct links | 513, 540, 536 | 1,328, 1,179, 1,201 |
| `direct_fan_out = 1` | 413, 408, 415 | 920, 950, 923 |
| Relays alone: `--aggregators 0`, seed 1 | 650 | 1,433 |
| **Eight aggregators** | **383, 385, 386** | **774, 778, 772** |

So the aggregators by themselves gain 267 and 659 ms on seed 1, of which hubs and direct links had gained 137 and 105. Four aggregators gave 380 ms regionally, in a run of 6 s.

| 20% offline and 1% loss on home links, seed 1 | Regional, before and after | Global |
|---|---|---|
| At random | 767, 403 | 1,579, 920 |
| All in the leader's site | 696, 423 | 1,587, 924 |

When all aggregators lose power at once, the slowest transfer takes 1,101 ms regionally, and 1,811 ms globally.

`fan_out_benchmark` has 4,000 validators and counts packet headers. Its validators are equally far from all sites.

| Path | Round, ms | Busiest producer: Mbit/s out, in; connections | Busiest relay, Mbit/s up | Validator: Mbit/s down, % of a core for signatures |
|---|---|---|---|---|
| Relays, hubs and direct links | 170 | 20.3, 19.2; 57 | 4.6 | 0.35, 2.7 |
| `direct_fan_out = 1` | 124 | 111, 26; 500 | | 0.44, 3.6 |
| Relays alone | 206 | 7.8, 7.0; 25 | 3.3 | 0.30, 2.3 |
| **Eight aggregators** | **106** | 5.7, 7.9; 33 | 1.1 | 0.57, 4.3 |

Propagation alone is 93 ms a round. A block now waits 2 ms on average between its proof and its first certificate, so proving, at 131 ms, is what separates the regional p99 from 350 ms.

## Choices

Only the bold options were built. The others were rejected by argument.

| Question | Options |
|---|---|
| Which aggregator serves a validator? | A region in the membership needs a governance change for every validator, and can be wrong. **The validator measures.** |
| How do sums stay disjoint, then? | A sum for each group would bring the leader 118 Mbit/s. An assignment by the leader needs signed claims, or a liar takes every validator. **A validator sends each vote to one aggregator, and the leader excludes one that is in two valid sums.** Each liar costs a few slow rounds an hour. |
| Running sums or increments? | A running sum needs a bitmap of 500 bytes, and differences break at a lost message. **Each increment is valid by itself.** |
| Who verifies? | If only the leader does, an invalid total blames nobody. **The aggregator verifies before it sends**, which costs one pairing check a round. |
| How is a lost vote noticed? | A signal that wakes the relays needs a timeout, which a liar can cause again and again. **The relays always carry the votes**, at a quarter of their rate, so nothing has to be noticed. |

Hubs, direct links and `direct_fan_out` are deleted; `c6919f15` has them. They could not shorten a round that the aggregators complete. The price is the row "Relays alone" after the loss of all aggregators, and for an upgraded
deployment until it adds some.

## Wrong guesses

- I took an aggregator to be useless if another upstream delivered first. A relay whose producer is in the leader's site gets both copies at the same time, and left its aggregator. Any timely copy counts now.
- A copy from an upstream on standby looked like a fetch, but it can be a push that was already on its way. Two of 40 validators never stopped getting each proposal twice.
- Without home links, relays are as fast as aggregators, so the tests with processes emulate those.

## What remains

- Among failure domains that are equally far away, validators keep the one that answered first. In `fan_out_benchmark` the busiest aggregator therefore sent 983 Mbit/s, four times its share.
- An aggregator that drops votes is not named. Its validators' votes count only on the relays' path.
- Large proofs are still paced for the relays.
- No latency and no validator's whole CPU time was measured with real processes.

## Later: spreading, and dropped votes

2027-01-10. Each validator now draws a rank for each domain, and takes the first within 4 ms of the nearest. A rotation by index would be exact for four
equal domains, but gives two of four a ratio of 3 to 1.

A certificate has only the fastest two-thirds, so it cannot tell a validator that its vote was dropped. The leader samples one random ballot every 1 to 2 s
instead, verifies each aggregator's total, and publishes the signers: 500 bytes for 4,000 validators. Only that option was built.

| Option, not built | Why not |
|---|---|
| The leader names an aggregator with few votes | It does not know who subscribes to which, and a liar would keep some votes |
| Compare with the relays' provisional sums | They are unverified, so a lying relay could drive its group from every aggregator |
| The aggregator acknowledges each vote | A liar acknowledges too |

`AggregatorTest.ValidatorsLeaveAnAggregatorThatDropsVotesAndNoOther` has every validator gone within 7 s. An aggregator that delays sums by under 1 s is still not left; the relays bound that delay.

The search for a fallback was not changed. Faulty relays delay nothing while an aggregator works, and still cost seconds without one.

With 20% of 100 validators offline and 1% loss on home links, the simulated p99 is 428 ms regionally and 1,033 ms globally. With all of them in the leader's site it is 411 and 1,067 ms.
The targets are 500 and 1,300. These are single runs of 3 s, with `--scale 64 --seed 31`.
