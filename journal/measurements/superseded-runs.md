# Runs with superseded code

These runs precede the present code, and were not repeated. The manual keeps only their conclusions.

## Overload

The real hosts below were 17 shared virtual machines of 4 cores: 8 producers, 4 provers and 4 load hosts in four domains 20 ms apart, and one for 32 validator
processes on emulated home links. With 4 million wallets, the load was `bench --rate R --seconds S --surge-rate N --surge-start 3 --surge-seconds 60`,
where R is at most 5,000 and S is 132 or 135. Admission has been replaced since, and the runs were not repeated.

| Limit | Provers | Producers' CPU | Links of 200 Mbit/s |
|---|---|---|---|
| Admission code of commit | `b1dd0fc` | `82aa661` | `9e61d74` |
| Proving, µs a transfer | 400 | 20 | 100 |
| Offered/s | 68,000 | 580,000 | 142,000 |
| Goodput/s | 33,700 | 304,000 | 63,400 |
| Goodput/s while the backlog drained | 34,000 | 335,000 | 95,000 |
| Light p99 | 711 ms | **1,835 ms** | **1,409 ms** |
| The same after the first 10 s | 659 ms | 1,102 ms | 1,262 ms |
| Light transfers that met a refusal | 0 | **0.37%** | **0.21%** |
| Ordered transactions that were skipped | 5 of 4.2 million | 200 of 35 million | 902 of 8.7 million |
| View changes | 0 | 1 | 1 |
| A producer's peak memory | 945 MiB | 1,232 MiB | 1,016 MiB |

The capacities were not measured separately. A backlog is mostly one wallet's and has smaller witnesses, so the rate of the drain overstates
that of the links and the CPU. In the first 5 s after the drain, no second's p99 exceeded 559, 381 and 770 ms.

## Power loss

All nodes lost power twice at 150,000 transfers a second, before version 0.2.1, with 16 producers and 250 validators.
Receipts resumed 15 s and 22 s after the restarts, against a target of 30 s, and the backlog drained in another 8 s and 12 s. All 15
million transfers got a verified receipt. Of the audit's 16 signature shards, each of which replays every block, 15 passed, and one
did not finish within the 70 s that it was given.

## Slow and withholding producers

This is one [audited run](../../docs/operate/benchmark.md#several-machines) with the code of `7af3ace`, at 150,000 transfers a second: 16 four-core
producers with up to 24% of steal time, 64 validators on emulated home links, 4 million wallets, and 32 prover threads at 0.12 ms for each
transfer. Each fault lasted 8 s.

| Fault | Gap, ms | Slowest transfer | Worst p99 of a second after 5 s |
|---|---|---|---|
| A domain without the leader is paused | 638 | **2,156** | **1,167** |
| The leader's domain is paused | 738 | 1,944 | 629 |
| A follower withholds | 430 | 1,855 | 993 |
| A domain without the leader withholds | 195 | 1,893 | 563 |
| The leader withholds | 913 | **2,156** | 729 |
| The leader's domain withholds | 636 | **4,339** | 743 |
| A follower runs a fifth of the time | 127 | 1,105 | 569 |
| The leader does | 597 | 1,575 | 590 |
| The leader's domain does | 647 | **2,412** | **1,184** |

## Payouts against version 0.2.1

`bench/payout_benchmark.py` times small and large files beside `bench`. These figures are for 32 AMD EPYC cores, 32 validators and 1 million wallets, while other jobs
kept the load average between 23 and 58; version 0.2.1 paid 126,000 to 148,000 rows/s on the idle machine.

| File, with consecutive ids | Result | Version 0.2.1, alternately |
|---|---|---|
| 15,000 rows | 0.41 to 0.48 s | |
| 1 million rows | 70,000 to 100,000 rows/s in at most 330 MiB | 81,000 to 117,000 rows/s |
| The same rows again, already paid, as a dry run | 3.2 s | |
