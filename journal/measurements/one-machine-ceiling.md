# The ceiling of one machine

2027-01-10. The goal is 1,000,000 transfers a second on 32 cores with AVX-512 IFMA, or 600,000 with AVX2, load generator included, with a p99 of 500 ms. **It is missed.**

All runs had 4 producers, 4 provers, 8 validators, 40 million wallets, 1 µs of proving, nonces and 15 s of load, on virtual machines with 32 AMD EPYC cores and AVX2. No quiet machine with IFMA was available.
Every run was an overload, so the rates are capacities and the latencies only show the backlog. The two commits of a table alternated.

## CPU time is the limit

The hosts had no steal time and were 92 to 95% busy. These runs were not audited.

| Offered/s | `f3f82d1e`, finalized/s | `eaaad5c4` | Lag of the load generator, s |
|---|---|---|---|
| 450,000 | 381,000 | 351,000 | 0.04, 0.03 |
| 600,000 | 324,000 | 298,000 | 1.9, 3.5 |
| 800,000 | 342,000 | 313,000 | 9.1, 11.5 |

The machine was as busy with the credits as with the earlier window, and finalized 8% less. The generator lagged only with a load far above the capacity, since it shares the cores. Goodput then falls by 10 to 15%, probably because
a refused transfer is verified again by the next producer.

## With batch verification

450,000 a second were offered on another machine, whose host was oversubscribed. Steal time fell from run to run, which favors the later commit, so the size of the gain is uncertain. The audits passed, except for the first, which ran out of time.

| Commit | Steal time | Finalized/s | p99, s |
|---|---|---|---|
| `f3f82d1e` | 16% | 230,000 | 20.4 |
| `9a5881ce` | 14% | 290,000 | 14.7 |
| `f3f82d1e` | 9% | 262,000 | 17.4 |
| `9a5881ce` | 6% | 302,000 | 13.5 |
| `f3f82d1e` | 7% | 268,000 | 17.2 |
| `9a5881ce` | 0 | 405,000 | 5.1 |

## Where the time goes

CPU µs for each transfer, summed over all processes, in the two runs at 450,000 a second without steal time. They are from different machines.

| Part | `f3f82d1e` | `9a5881ce` |
|---|---|---|
| Producers: signatures | 19.0 | 12.7 |
| Protocol threads | 5.1 | 6.4 |
| Commit and witnesses, and their helper threads with RocksDB's | 6.2 | 7.8 |
| Network | 2.6 | 2.8 |
| Execution, batch checks, block log, index and the rest | 3.9 | 4.3 |
| Provers | 29.9 | 23.1 |
| Load generator | 12.3 | 11.6 |
| Validators | 1.4 | 1.4 |
| Total | 80 | 70 |

600,000 a second allow 53 µs on 32 cores. With IFMA, a shared machine took 42 µs at 250,000 a second and 10 million wallets, against 46 before and a budget of 32.

The gains by themselves are in [batch verification](../decisions/ledger/batch-verification.md). Prefetching receipts lowered the share of matching in the profile of a producer from 1.7 to 1.3%, and of the generator from 7.2 to about 3%.
Waiting for longer lists and the prefetches of admission have no figure of their own: two simultaneous runs at a load average of 100 differed more between repeats than between versions.

## Not built

| Option | Why |
|---|---|
| Admission on other threads | It is half of the protocol thread with four producers, but moving it removes no work, and that thread was at most 62% busy. With 16 producers at 600,000 a second it was 46% busy. With four, it will be the limit near 650,000. |
| Signing with variable-time tables in the generator | About 2.5 µs with AVX2, calculated. The library would gain a way to leak a key. |
| Another priority for compactions | They already sync each MiB, and run at a lower priority. No run here was long enough to show a delay. |

## After the cuts in admission, scrubbing and provers

The same type of machine, with AVX2; none with IFMA was idle. `5f5237be` has [cheaper admission and scrubbing](../decisions/ordering/admission-cpu.md). The later version adds the proving changes of `84e6e712`, just before
they were merged. They alternated, with one run for each load. Only the later version's runs were audited, and passed.

| Offered/s, seconds | Version | Steal time | Busy | Finalized/s during the load | p50 / p99, s | µs a transfer: producers, provers, load |
|---|---|---|---|---|---|---|
| 520,000, 20 | `5f5237be` | 0.2% | 87% | 336,000 | 2.4 / 13.8 | 40.8, 25.8, 11.9 |
| | Later | 0.2% | 86% | 387,000 | 0.9 / 11.5 | 38.3, 16.9, 12.3 |
| 420,000, 60 | `5f5237be` | 1.5% | 85% | 333,000 | 1.4 / 29.1 | 40.3, 25.4, 13.4 |
| | Later | 0.4% | 83% | 389,000 | 0.65 / 12.0 | 38.0, 16.0, 12.7 |
| 350,000, 60 | `5f5237be` | 3.4% | 81% | 326,000 | 0.83 / 12.4 | 39.8, 25.6, 13.2 |
| | Later | 4.7% | 75% | 339,000 | 0.57 / 6.5 | 40.0, 17.1, 13.2 |

This host was slower than that of the runs in the decision's entry: the provers' unchanged code took 25.6 µs instead of 23.

**What stands in the way.** A transfer takes 68 µs, so 32 fully busy cores would carry 470,000 a second; the goal allows 53, and the floor is 33. Two verifications of each signature and its signing are about 30 of the 68.
No single thread is the limit: the protocol threads were 65% busy, and the commit threads together 79% of a core.

The machine also built a backlog while only 75 to 86% busy. In the last run it kept up for 30 s, and then the admission credits refused 1.7 million transfers.

I suspected that the credits held the rate below the capacity. Six alternating runs of `0eeb55ef` with 450,000 a second for 20 s, not audited, do not show that. The rate follows the CPU time
of a transfer, which varied with the host's other guests, under either setting.

| `queue_delay_max_ms` | Steal time | µs a transfer | Finalized/s during the load | p50 / p99, s | Refusals |
|---|---|---|---|---|---|
| 400, the default | 0.1% | 61 | 447,000 | 0.41 / 0.74 | 38,000 |
| 3,000 | 0.1% | 63 | 442,000 | 0.61 / 0.90 | 0 |
| 400 | 0.7% | 71 | 382,000 | 0.80 / 7.2 | 1.3 million |
| 3,000 | 1.8% | 84 | 304,000 | 2.9 / 12.7 | 1.5 million |
| 400 | 0.5% | 69 | 386,000 | 0.82 / 7.1 | 1.3 million |
| 3,000 | 0.1% | 64 | 434,000 | 0.72 / 1.24 | 0 |

The machine was 83 to 86% busy in all six. I do not know what keeps the rest idle.
