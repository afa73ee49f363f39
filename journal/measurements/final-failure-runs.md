# The three failures at full size, with version 0.2.1

`bench/failure_benchmark.py` ran each scenario once at `9ac63462`, with its defaults, on 32 shared cores. Every scenario's assertions and audit passed.

| Scenario | Load average | Longest gap, ms | Slowest transfer, ms | Other figures |
|---|---|---|---|---|
| Leader killed and erased with a tail of 2,254,952 | 19 | 1,676 | 77,135 | 0.9 core-seconds of proving repeated |
| All producers withhold from the archives | 16 | 5,412 | 5,890 | |
| The leader withholds from all | 18 | 881 | 1,414 | |
| From all but a colluder | 21 | 954 | 1,369 | |
| Signers refuse to serve | 22 | 374 | 499 | |
| Every relay is faulty, among 502 validators | 38 | 7,339 | 8,913 | **106** connections, **26.6** Mbit/s |
| Half of the relays crash | 47 | 2,157 | 2,681 | 49, 10.5 |
| They drop selected votes | 82 | 4,572 | 5,765 | 52, 11.4 |
| They duplicate traffic | 79 | 607 | 1,350 | 45, 18.9 |
| They send bad aggregates | 102 | 5,268 | 6,653 | 59, **35.4** |
| They stall | 92 | 7,531 | 8,102 | **66**, 11.6 |

Bold figures exceed a producer's budget of 64 connections and 20 Mbit/s. No fix was attempted. Other tests shared the machine.

An earlier run of the first scenario, at `c51b7820` and a load average of 199, finalized its tail but repeated 47 core-seconds of proving, above the
limit of 10, and so ended before its audit. Leases presumably timed out on the starved provers; that was not traced.
