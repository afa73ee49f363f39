# Admission: credits from each stage's queue time

2027-01-09. It replaces the window of [admission](admission.md) and [pacing](admission-pacing.md).

## Problem

The window compared one delay, from the pool to the proof, with a base that started at 100 ms and was learned only under a light load. So it
[took distance for a queue](../testing/site-emulation.md#reproducing-the-collapse). It had 26 constants, seven of them allowances by rate. With threads, disks or uplinks as
the limit, it missed the goals on every seed.

The roofline: the test cluster's p99 is 620 ms without load, which leaves 380 ms for queues. A queue before the provers delays a transfer once. One in a link or a
protocol thread delays each of about ten later messages too, so it may last only 30 to 40 ms. One target for the whole path cannot serve both.

## Designs

- **Credits, kept.** A lane times its own transactions to custody, and to the proof. Each stage has its own lowest delay and its own target. The first stage with a
  queue gives the capacity, and the lane is paced at its share of that, corrected for its backlog. Distance enters as the measured base delay and round trip.
- **BBR-like, commit `52a3ed82`.** One path to the proof; the highest rate of ten rounds, the lowest delay of 10 s, a gain cycle and a window of twice their product.

`OverloadTest`: a step from a tenth of the capacity to twice it, for 6 s. Each cell has the range of the light senders' p99 in seconds, then the most light transfers
refused in a run, and the runs with a view change. Seeds 11 to 13 were new to all designs; the credits also ran 14 to 16.

| Limit | Window | BBR-like | Credits |
|---|---|---|---|
| Provers, regional | 0.77-0.79; 0; 0 | 0.92-0.95; 0; 0 | 0.81-0.85; 0; 0 |
| Disks | 1.6-1.7; 0; 0 | 0.88-1.07; 0; 0 | 0.92-1.00; 0; 0 |
| Threads | 4.0-4.3; 648; 0 | 1.7-4.5; 1,754; 1 | 0.95-1.08; 0; 0 |
| Uplinks | 2.1-2.2; 250; 2 | 5.7-9.3; 6,689; 3 | 1.02-1.24, once 3.0; 434 in that run, else 0; 0 |
| Provers, global | 1.4-1.8; 0; 0 | 1.7-2.3; 105; 0 | 1.6-2.0; 0; 0 |
| Disks | 2.3-2.6; 0; 0 | 1.9-2.2; 0; 0 | 2.3-2.7; 0; 0 |
| Threads | 3.5-4.9; 1,038; 0 | 3.7-7.9; 3,431; 1 | 2.2-2.8; 26; 1 |
| Uplinks | 2.9-5.2; 1,369; 0 | 6.2-6.6; 3,479; 3 | 2.6-3.3; 57; 1 |

The global cluster's p99 without load is 1.1 to 1.6 s. Goodput during the overload, of 4,000 a second, with provers and with threads as the limit:

| | Window | BBR-like | Credits |
|---|---|---|---|
| Regional | 3,907-3,946; 3,846-3,931 | 3,903-3,939; 2,595-3,642 | 3,930-4,011; 3,873-3,959 |
| Global | 3,774-3,849; 3,063-3,344 | 3,595-3,818; 1,646-2,972 | 3,813-3,985; 3,088-3,487 |

Steps from idle to a load below the capacity, with `proofledger-deployment-benchmark --validators 20 --warm-up-seconds 0`, one run each. Cells have the p99 in ms and the refusals.

| Load | Window | BBR-like | Credits |
|---|---|---|---|
| 150,000/s, regional, `--scale 8` | | 602; 0 | 602; 0 |
| Global | 901; 0 | 899; 48 | 903; 0 |
| Global with 0.1% loss | 1,751; 70,016 | 2,223; 65,672 | 1,200; 0 |
| 600,000/s at 250 µs of proving, regional, `--scale 32` | | 604; 0 | 604; 0 |
| Global | | 911; 192 | 910; 0 |
| `DistanceTest`: five producers 200 ms apart | 10,060; 81,209 | | 1,479; 0 |

The BBR-like design loses because its highest rate overestimates a bursty pipeline, and because twice the base delay is far too much queue for a link and too little
for proofs that spread over distant sites. I did not tune it, whereas the credits had about fifteen rounds on seeds 1 to 5. Its window and gains are BBR's own.

## Longer overloads, and real processes

`PROOFLEDGER_OVERLOAD_SECONDS=60`, regional, seed 1. No run had a view change. The other designs were not run for 60 s.

| Limit | Goodput, of 4,000 | In the drain | Light p99, ms | Light transfers refused, of 120,000 |
|---|---|---|---|---|
| Provers | 3,967 | 3,975 | 813 | 0 |
| Disks | 4,043 by bytes | 5,171 | 1,094 | 129 |
| Threads | 3,772 | 3,682 | 1,387 | 1,402 |
| Uplinks | 3,866 by bytes | 4,262 | 956 | 1 |

Disks and threads do worse than in 6 s. I did not trace why; a base delay that is raised wrongly and then reverted would look like this. The p99 of the 2 s after the
drain was 0.8 to 2.4 s, probably because the heaviest sender's later transfers were still queued in its clients.

Real processes ran on one shared machine at a load average of 45: five producers, four validators, 100,000 wallets, 5 µs of proving, a step from idle. These are single runs, and their audits passed.

| Load | Admission | p50 / p99, ms | Refusals |
|---|---|---|---|
| 30,000/s for 8 s, `--site-profile global` | Credits | 567 / 733 | 0 |
| 60,000/s for 6 s, no sites | Credits | 136 / 239 | 0 |
| The same | Window, at `72f63fe7` | 134 / 259 | 0 |

Real processes were not run at 150,000 or 600,000 a second, nor under overload. The 90 ms for links and threads may lower the ceiling of a machine whose blocks take long without any queue.

## What each step gained

Light p99 on seeds 1 to 5, regional. Each row adds to the one before.

| Step | Threads, s | Uplinks, s |
|---|---|---|
| Three stages: executed here, custody, proof | 1.9-4.6 | 7.7-9.1 |
| No stage for execution; pacing ends only once the lane has unused credits | 2.6-4.0 | 1.8-2.0 |
| No rank by client within a partner | 1.1-2.5 | 1.4-1.8 |
| 40 ms for links and threads instead of 100 | 1.0-2.8 | 1.0-1.2 |
| Credits last three block intervals instead of one; the disk has its own target | 1.1-1.2 | 1.0-1.3 |
| That target is half of the disk's delay; 20 ms less for links; no saturation below 32 transactions | 0.9-1.0 | 0.9-1.3 |

- **The leader executes its own batches at once**, so it saw no queue at that stage, filled its uplink, and delayed everybody. Custody looks the same from all lanes.
- **Ending the pacing when the queue was gone** released the clients' whole backlog in one burst.
- **The old ranks had a priority inversion.** They sorted by the client's usage first, and that count halves every second. After a halving, a client's busier wallets
  overtook its own lightest ones, for seconds. Much of what looked like a fault of the window was this. The BBR-like design ran with the fix.
- **The earlier load**, which stays admitted through a stall, was first measured at the stage that saturated. Custody passes twice what the provers can, so that admitted the overload.
- Wrong guesses: a floor on the rate for light senders gained nothing. Faster or slower growth of the clients' windows moved the drain's goodput by about 100 a second at most.

Twelve named constants remain, and none depends on the rate.

## Partners

Waiting transactions are released in equal weights for each token, and by the sender's rank within it. Before, every light wallet of any partner went ahead of
a partner's one busy wallet. A cancellation of a membership change that the producer has seen has the priority of the change.

## The test's capacity was wrong for bytes

Uplinks and disks are limited to what 4,000 transfers a second of the test's traffic take. Half of those share one public key, but the light senders that go first do not, so
the same bytes carry only about 3,500. No design could reach 95% of 4,000. The test now requires that 95% of the limited rate carries transactions; it keeps its earlier floors on the receipts, 85% and 70%, and bounds duplicates at 1%.

## What is still missed

- **The first second of saturated uplinks.** The queue grows by a millisecond each millisecond, and the first evidence takes a round trip and a block. Only a slow start would
  avoid that, and it would refuse steps from idle.
- **Saturated disks** miss 1 s by up to 0.1 s on about half of the seeds.
- **One sender's backlog on saturated threads** drains at 87 to 90%. In the test a refusal costs as much as an execution, and the client needs 2 s to regrow its windows.
- **Global overloads** add 0.5 to 2 s, because a target of two round trips is 300 to 440 ms there.
- **`SmallTailLimitTest`** is no matter of admission. The tail is full, at 101 to 103 of 100, and 38 to 45 transactions a second finalize where 48 are needed. It takes faster finality.
