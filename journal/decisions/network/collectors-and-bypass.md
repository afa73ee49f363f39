# Collectors, the bypass of relays, and unverified sums

2027-01-10.

## Problem

With 4,000 validator processes, a block took 243 ms from its proof to its release, against 163 in the simulator. The busiest validator had 0.96 Mbit/s, against a budget of 0.6.
A trace of `70b765a3` on the same kind of hosts gave these medians, in ms from a round's proposal. Proposals left every 103 ms, and a proven block waited 41 for one.

| Aggregators have it | Validators have it | They vote | Aggregators have two-thirds | Quorum | Producers have the certificate | Release |
|---|---|---|---|---|---|---|
| 13 | 69 | 89 | 153 | 181 | 199 | 215 |

Propagation alone is 108 ms for a round: the two-thirds quantile of a home link, plus 20 ms for the three-quarters of validators outside the leader's site. The release adds 20.
Validators spent 13 of their 20 ms waiting for a core or for their protocol thread. An aggregator computed for 81 ms in each round.

## Changes

| Change | Reason |
|---|---|
| **Bypass.** While sums complete the ballots, relays carry only every 16th round. | Four of a member's six messages in a round, and nearly all of a relay's, served a path that never won. |
| A fetch during a bypass causes no second push | After a stall of its aggregator, a validator got up to 1,024 proposals twice. From the code, that explains the busiest one; it was not traced on those hosts. |
| **Collectors.** One producer of each site gets the sums and acknowledgements. | The certificate's hop from the leader disappears. The rules already let any producer use a quorum that has acknowledgements, so the model is unchanged. |
| **Unverified sums**, until one is invalid | The collectors verify the total anyway. |
| BLS caches the hash to the curve, and shares the squarings of both Miller loops | A validator hashed each ballot twice. |
| Samples have four bits of delay for each validator | An aggregator that delayed votes by under 1 s was not left. Now the limit is about 0.2 s. It costs 8 kbit/s on each of a validator's three links, about what the bypass saves in announcements. |

## Results

CPU ms for each vote, from the threads' scheduler statistics: 80 validators, 4 aggregators and 4 producers as processes, with emulated home links and sites, at 500 transfers a second.
The builds alternated, on a machine with a load average of 60. The second row has the first three changes and the BLS one.

| Build | Member | Relay | Aggregator with 20 validators |
|---|---|---|---|
| `12921044` | 4.96, 5.22, 4.38 | 8.79, 9.22, 7.90 | 37.5, 39.7, 33.5 |
| `0db524b6` | 4.29, 4.37, 3.49 | 5.01, 5.09, 4.62 | 36.9, 38.7, 31.2 |
| With unverified sums | 4.24, 3.94, 3.47 | 5.33, 4.55, 4.16 | 11.9, 11.7, 10.3 |

In one earlier pair of runs, BLS took the member's verifying threads from 2.43 to 2.05 ms, and the bypass took its protocol thread from 1.28 to 1.01.

Simulated p50 / p99 from submission to receipt, with `proofledger-deployment-benchmark --validators 100 --scale 64 --seconds 4 --warm-up-seconds 3`, for seeds 41, 42 and 43.
The simulator has no queues for cores, so the bypass changed nothing in it (seed 1: 341 / 372 before and after), and the second row is the collectors' gain.

| Build | Regional | Global |
|---|---|---|
| `12921044` | 360 / 404, 348 / 380, 359 / 392 | 642 / 784, 638 / 789, 668 / 819 |
| With collectors | 340 / 393, 340 / 372, 350 / 383 | 628 / 775, 624 / 783, 643 / 808 |
| With unverified sums | 318 / 383, 336 / 367, 346 / 378 | 629 / 791, 620 / 781, 637 / 785 |

`fan_out_benchmark --seconds 3 --warm-up-seconds 3` has 4,000 validators. One run of the first and the last build gave a median / worst of 286 / 309 and 269 / 301 ms from proof to finality.
A validator received 0.52 and 0.53 Mbit/s, the busiest producer 12.7 and 8.8, and an aggregator's signature work fell from 54% of a core to 6%.

## Costs

- Three more producers receive the sums, as many bytes as the leader, and every holder sends four acknowledgements instead of one.
- A ballot that needs the relays during a bypass gets them after 150 ms or more, plus the way of a heartbeat.
- One invalid vote an hour costs the open ballots a round trip to the aggregators, and returns all of them to verifying.

## Not built

| Option | Why not |
|---|---|
| A timer in each validator that sends its vote to the relays | Each would estimate the round from certificates that the relays may have completed, so the timeout would grow with every miss. The leader knows which path won. |
| Sums to all 16 producers | It saves a hop within a site, for four times the messages. |
| Release on acknowledgements, without the certificate's sync | It saves 10 ms and a sync. Read certificates, endorsements and recoveries all rely on that sync. |
| Aggregators push first to validators near the quorum's quantile | In the trace, the whole fan-out and reception took about 6 ms on average, of which this saves a part. |
| Hold a proposal for a proof that is nearly done | With K = 2 it moves the wait to before the ordering. Calculated for proofs of 130 ms: 25 ms at the median, 8 at the p99. |
| K = 4, with a proposal for each proof | See below. |

## Wrong guesses

- I expected sockets to be half of a validator's CPU time. Signatures are 60%.
- The first version did not send the open ballots' votes again once verification was required, because the relays would complete them. With every relay faulty too, validators dialled producers; `BypassedRelayTest` found that.
- I first had aggregators repeat their sums to a new leader, to make up for the bypass during a view change. The collectors complete those ballots sooner, so that was removed.

## What stands in the way

The simulated stage takes about 160 ms against a floor of 118, and about 30 of the difference is the wait for one of two proposal slots. Only more proposals remove it.
At 20 a second, 4 ms each are 8% of a core and the whole traffic budget; 62 validators on one host would need 5 of its 8 cores, and lengthen the round again. A larger K also
changes the restart rule and the number of certificates whose order tips a new leader must keep, and the model's searches cover only K = 2.

Without aggregators, faulty relays still cost seconds: a faster search for a fallback would put more validators on producers that already exceed their budget in that case.
