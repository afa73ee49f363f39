# The targets of version 0.3

2027-01-10. Unless a row says otherwise, it is one run of the [reference deployment](../../docs/reference/performance.md) on shared virtual machines with steal time. That page has the methods.

| # | Measure and target | Result | Figure | Commit |
|---|---|---|---|---|
| 1 | p99 at peak: 350 ms, or 900 across continents; no refusal | Missed | 840 ms for 5 minutes; 1,401 ms for 60 s across continents; 0.1% refusals | `dd60a6e8` |
| 2 | A producer or site fails: all final within 1.2 s; 2.3 s for the leader across continents | Missed | Leader killed: 1,249 ms, or 2,142 across continents. A site paused: 6,363 ms; throttled: 5,694. | `dd60a6e8` |
| 3 | Twice the capacity: 95% goodput, and light senders at 1 s without a refusal | Missed | Simulated: met if provers are the limit; otherwise 94 to 100%, and 956 to 1,387 ms with refusals | Recorded in `f8370311` |
| 4 | Half-speed proving and an erased producer: final within 45 s, 10 core-seconds repeated | Not measured on real hosts | Simulated: 29.4 s and 0.8 core-seconds; its clients never resubmit | `475ae069` |
| 5 | A producer's fan-out: 20 Mbit/s and 64 connections | Met | 6.8 in, 4.9 out; 42 connections | `dd60a6e8` |
| 6 | A validator: 0.6 Mbit/s, 12% of a core, 64 MiB | Missed for the busiest one's traffic | 0.92 Mbit/s, with a mean of 0.41; 8%; 22 MiB | `dd60a6e8` |
| 7 | 20% of the stake offline and 1% loss: p99 500 ms | Missed; not measured across continents or for one region | 711 ms, with 15 producers | `dd60a6e8` |
| 8 | 600,000 a second for 2 minutes: p99 500 ms | Missed; not measured with a site down | 597,000 a second at 909 ms | `dd60a6e8` |
| 9 | A current prover, simulated: p99 20 s within a validator's budget | Met with aggregators | 17.3 to 18.8 s, plus about 0.15 s of transfer, at 0.50 Mbit/s | `0db524b6` |
| 10 | 250 million wallets: 28 GiB and 60 s. 40 million: 5 GiB and 8 s. | Memory missed, times met | 29.0 GiB and 41 s; 5.9 GiB and 7.6 s, with little to replay. One machine, unaudited. | `e3a0767d`; recorded in `118c8771` |
| 11 | Ten times the history: under 20% more time to ready and to resume an audit | Met, within the noise | +15% and -7%, from 2 to 20 million transfers on one machine | `21368cc7` |
| 12 | A key on every transfer: p99 350 ms; random keys at 100,000 a second and 500 ms | Missed | UUIDv7: 519 ms. Random: 380 to 398 ms with cached pages; 30,000 a second measured without. One machine. | `556e7114` |
| 13 | One machine: 600,000 a second with AVX2, or 1,000,000 with IFMA, at 500 ms | Missed; IFMA not measured | 389,000 a second at 12 s | `84e6e712`, before a rebase |
| 14 | A replica: 100,000 balances or statuses and 10,000 statement pages a second; four give 3.6 times | Missed | 57,000 to 61,000; 16,000 to 20,000; 4,000; 3.1 times | `eaaad5c4` and near it |
| 15 | 50,000 connections: 20,000 transfers a second, credits in 50 ms, reconnection in 15 s | Missed; not measured on one node | On six replicas, credits had a p99 of 66 to 391 ms, and all reconnected in 7 to 10 s | `eaaad5c4` |
| 16 | Eight stateless workers: seven times the rate of one | Met in five runs of six | [6.9 to 7.7 times](../decisions/clients/sdk-stateless-wallet.md), on one machine | Recorded in `8e00225c` |
| 17 | An upgrade under load: no gap over 2 s | Met on one machine with 32 validators | 489 to 605 ms; 8.8 s if only one producer has a standby | Recorded in `b0f41e6e` |

[Where the time goes](where-the-time-goes.md#what-stands-in-the-way) has the causes of the first row, and [the ceiling of one machine](one-machine-ceiling.md) those of row 13.
