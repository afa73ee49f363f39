# What the fixes of version 0.2.1 cost

`bench/local_benchmark.py --wallets 40000000 --rate 140000 --seconds 30` ran on 32 otherwise idle virtual AMD EPYC cores, three times for each
commit, alternately. Every run finalized all 4.2 million transfers without a refusal, and passed its audit.

| Commit | p50, ms | p99, ms | Producer CPU for each transfer, µs |
|---|---|---|---|
| `e7bac0a` | 265, 265, 261 | 398, 375, 367 | 46.4, 46.5, 45.8 |
| `b6f5e7e` | 287, 266, 278 | 426, 377, 397 | 47.9, 46.7, 47.3 |

On loopback, the hop that a receipt now waits for costs almost nothing. Between sites it adds their round trip, which was not measured with
real processes. Neither was the ceiling. Each bug's entry has its cost in availability, format or protocol.

## With the holders' acknowledgements

The same command ran again after the later fixes, in three alternating pairs. Each run finalized all transfers and exited with 0.

| Commit | p50, ms | p99, ms |
|---|---|---|
| `e7bac0a` | 694, 271, 251 | 5,358, 401, 352 |
| `cbb3bba` | 688, 288, 288 | 7,356, 425, 432 |

During the first pair the host was oversubscribed: the virtual cores waited about 100 s for it in each run, against under 2 s in the
others. Both commits then refused transfers as `overloaded`, and finalized 131,000 and 127,000 a second.

In three other pairs, a producer used 53.7 to 54.8 µs of CPU for each transfer at `2916127`, against 45.9 to 47.1 at `e7bac0a`.

## With all protocol changes

In three more alternating pairs on idle cores, every run passed its audit. Producers used 51.6 to 52.9 µs of CPU for each transfer at `d67ebffe`,
against 45.0 to 45.7 at `e7bac0a`. That includes the fifth producer of the default cluster. The latencies of these runs were not kept.
