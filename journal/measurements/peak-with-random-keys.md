# The peak with random keys, through restarts

2027-01-10.

## Questions

One machine cannot answer these. Sixteen producers with 40 million wallets take 96 GiB and, with random keys, 68 cores. With four, each builds a quarter of the witnesses instead of a sixteenth.

1. Do sixteen 8-core producers hold 150,000 random keys a second for 5 minutes, without a refusal, in 8 GiB, and within 1.25 times the p99 of treasury keys? If not, which thread is the limit?
2. Under that load, when does a killed producer serve again, and an erased one? When do receipts resume after all nodes have died?
3. What does a paused or throttled site cost?
4. Where does the time of the reference deployment go after the changes to proving? That needs 256 prover threads and 4,000 validators.

[Where the time goes](where-the-time-goes.md#version-04-against-03) answers the fourth.

## Method

Shared virtual machines with AVX-512 IFMA, in four sites 20 ms apart: 16 producers of 8 cores, 16 provers of 4 at 20 µs a transfer, 4 aggregators, 120 validators on emulated home links, and 4 load hosts.
The ledger had 40 million wallets and default settings, and was offered 150,000 transfers a second. Producers had 11 to 23% of steal time on average, and up to 52%. Version 0.4 is `ae028151`, and 0.3 is `ca8430d7`.
All ran on the same hosts. Every transfer got a verified receipt, and the three chains' audits passed with all 16 signature shards.

**The versions did not alternate.** I gave the cluster for that a genesis that these hosts had already run, so its validators rightly ignored their voting records, and it never started.

## Random keys

| Version | Keys | Seconds | Finalized/s | p50 / p99 | Light transfers refused | Producers' peak memory, mean / most |
|---|---|---|---|---|---|---|
| 0.4 | Treasury | 30 | 148,000 | 396 / 758 ms | 0 | 5.9 GiB |
| 0.4 | Random, 0 to 45 million | 300 | **123,000** | 752 ms / **114 s** | 0.2% | **8.6 / 10.8 GiB** |
| 0.3 | Random, 0 to 5 million | 35 | 124,000 | 1.7 / 14 s | 2.2% | 7.1 / 7.8 GiB |
| 0.3 | 5 to 11 million | 35 | 134,000 | 0.8 / 10 s | 1.5% | 8.1 / 10.1 GiB |
| 0.3 | 11 to 16 million | 35 | 117,000 | 1.3 / 18 s | 2.3% | 8.8 / 10.7 GiB |

The run of 300 s by its parts:

| Seconds | Million keys | Finalized/s | Mean of each second's p50 | Highest p99 of a second |
|---|---|---|---|---|
| 0 to 70 | 0 to 10 | 149,000 | 440 ms | 956 ms |
| 70 to 120 | 10 to 18 | 149,000 | 710 ms | 3.7 s |
| 120 to 200 | 18 to 28 | 131,000 | 1.8 s | 108 s |
| 200 to 300 | 28 to 40 | 113,000 | 2.5 s | 119 s |

**The target is missed.** The peak now holds for two minutes instead of under half a minute. Beyond that the backlog is nearly all the heavy senders': light ones had a p99 of 1.5 s over the whole run.

| Phase | Nodes | Half | 90% | Last | Upstream | Computing | Disk | Sending | Network | Run queue | Steal, locks | Protocol thread | Last most often |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **From the creation of a block** (679 samples) |  |  |  |  |  |  |  |  |  |  |  |  |  |
| Block received | 15 producer | 12 / 25 | 29 / 364 | 50 / 3272 | 0.0 | 0.0 | 0.0 | 9.1 | 6.3 | 0.0 | 0.0 | 0.0 | host 8 42% (steal 32%, start +0); host 6 17% (steal 33%, start +0); host 9 8% (steal 15%, start +0) |
| Batches received | 16 producer | 14 / 47 | 70 / 10420 | 336 / 31319 | 16.0 | 5.1 | 0.0 | 0.0 | 55.9 | 3.5 | 5.1 | 0.0 | host 8 38% (steal 32%, start +260); host 6 32% (steal 33%, start +92); host 9 5% (steal 15%, start +20) |
| Synced | 16 producer | 22 / 63 | 100 / 10512 | 416 / 30731 | 84.8 | 2.4 | 2.0 | 0.0 | 0.0 | 0.8 | 0.0 | 6.8 | host 8 37% (steal 32%, start +7154); host 6 31% (steal 33%, start +7313); host 9 6% (steal 15%, start +53) |
| Executed | 16 producer | 39 / 100 | 237 / 12726 | 1978 / 33281 | 86.5 | 19.4 | 24.1 | 0.0 | 0.0 | 13.8 | 1.2 | 27.3 | host 8 41% (steal 32%, start +5793); host 6 33% (steal 33%, start +6633); host 9 6% (steal 15%, start +43) |
| Witnesses sent | 5 producer | 99 / 264 | 136 / 473 | 137 / 497 | 53.6 | 30.2 | 0.0 | 0.0 | 0.0 | 11.6 | 13.6 | 1.0 | host 11 13% (steal 4%, start +8, work 1.2x); host 7 11% (steal 6%, start +5, work 1.1x); host 4 11% (steal 4%, start +3, work 1.1x) |
| State committed | 16 producer | 109 / 248 | 1673 / 16334 | 5751 / 40390 | 195.7 | 79.3 | 0.0 | 0.0 | 0.0 | 53.6 | 92.0 | 0.0 | host 8 46% (steal 32%, start +6124); host 6 33% (steal 33%, start +7836); host 9 8% (steal 15%, start +264) |
| First witness received | 7 prover | 88 / 242 | 124 / 447 | 127 / 447 | 95.4 | 0.0 | 0.0 | 4.2 | 1.1 | 0.0 | 0.0 | 0.0 | host 27 11% (steal 2%, start +43, work 0.9x); host 21 8% (steal 3%, start +37, work 0.8x); host 22 8% (steal 1%, start +37, work 0.8x) |
| Segments proven | 7 prover | 110 / 275 | 148 / 514 | 152 / 514 | 100.9 | 17.3 | 0.0 | 0.0 | 0.0 | 0.5 | 1.1 | 5.1 | host 27 10% (steal 2%, start +45, work 1.0x); host 26 8% (steal 5%, start +56, work 0.8x); host 20 8% (steal 3%, start +33, work 0.9x) |
| Lease proven | 5 producer | 125 / 308 | 178 / 543 | 178 / 545 | 142.1 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | host 11 11% (steal 4%, start +51, work 1.2x); host 4 10% (steal 4%, start +39, work 1.1x); host 10 10% (steal 5%, start +58, work 1.1x) |
| Block proven | 14 producer | 271 / 702 | 300 / 727 | 337 / 811 | 276.5 | 2.9 | 0.0 | 0.0 | 0.0 | 0.4 | 0.4 | 0.0 | host 2 14% (steal 16%, start +92); host 9 13% (steal 15%, start +68); host 1 9% (steal 8%, start +87) |
| Proposed for commit | 1 producer | 293 / 704 | 293 / 704 | 293 / 704 | 310.5 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |  |
| Finality certificate received | 15 producer | 451 / 877 | 488 / 906 | 514 / 931 | 458.9 | 5.8 | 0.0 | 0.0 | 0.0 | 0.8 | 0.3 | 0.0 | host 9 14% (steal 15%, start +31); host 2 13% (steal 16%, start +67); host 5 11% (steal 10%, start -0) |
| Released | 16 producer | 494 / 906 | 1680 / 16479 | 5755 / 40974 | 760.4 | 1.0 | 8.6 | 0.0 | 0.0 | 3.5 | 0.0 | 0.0 | host 8 45% (steal 32%, start +187); host 6 32% (steal 33%, start +116); host 9 8% (steal 15%, start +24) |

### One machine, alternating

`bench/key_benchmark.py` with 4 producers, 4 provers, 8 validators, 4 million wallets and 1 µs of proving, on 32 idle cores. Version 0.4 is `3ac82c4a`. Every run's audit passed.

| Load | p99 of 0.3, ms | p99 of 0.4, ms |
|---|---|---|
| 150,000 random keys a second for 15 s | 2,998, 5,472 and 4,178, with refusals, at 111,000 to 134,000 a second | 365, 326 and 388, without a refusal, at 148,000 |
| 350,000 nonces a second for 10 s | 269, 247 and 253 | 236, 334 and 247 |

## Faults, version 0.4, one run each

| Fault | Keys | Result | Target |
|---|---|---|---|
| A site is paused for 8 s | Treasury | The slowest transfer took 1.0 s | 1.2 s |
| The leader's site runs a fifth of the time for 8 s | Treasury | **2.3 s** | 1.2 s |
| A producer is killed at second 50 of 125 | Random | It served after **94 s**, about when the backlog had drained | 30 s |
| Another is erased at that second | Random | It served after 75 s, as the load ended | 120 s |
| All nodes are killed and their files evicted, at 20 million keys | Random | Receipts resumed **20 s** after the start. The backlog drained at about **195,000** a second. Six views started. Producers served after 19 to 68 s. | 10 s, 225,000 |

With those two producers catching up, the others held the peak for another 30 s, and then finalized 111,000 to 141,000 a second. The last fault drops no unsynced write, so it tests only the time.

The audit of 49.5 million transactions took 213 s, or **232,000** a second with its start, against a target of 450,000. That of 30.6 million took 81 s. Version 0.3 took 139 s for 15.8 million.

An earlier run near `338349d3`, on other hosts and without an audit, served a killed producer after 77 s and an erased one after 147. It showed that a download throttled the replay, which is fixed, and that a key's page was looked up in every stage.
Its receipts resumed 10 s after all nodes were killed, because they had written snapshots during a pause of the load.

## What stands in the way

1. **The commit's wall time, at 3.6 of 8 busy cores.** Up to the 90%, the phase computes for 79 ms, waits 54 for a core and 92 for its workers or for stolen time. Blocks do not overlap, and each waits for its slowest worker.
2. **The cost of a key rises with the busiest wallet's pages.** They reached 0.9 to 1.4 GB, against a cache of 256 MiB, and a producer read 4 to 7 million. The final drain, of the heavy senders' keys alone, ran at 82,000 a second.
   I did not run it with a larger cache, so reads and the hashing of full buckets are not separated.
3. **A snapshot took 42 to 110 s from one to the next** at two producers. That bounds the replay after a restart, and probably explains the memory. No snapshot is incremental.
