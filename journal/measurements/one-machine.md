# One machine

> Later: [Performance](../../docs/reference/performance.md) has the figure with IFMA.

The goals on 32 cores, load generator included, are 180,000 transfers a second with a p99 of 500 ms, and 140,000/s with AVX2
only. Without IFMA, the previous release had shown no gain over the [baseline](baseline.md).

## Against the baseline

`bench/local_benchmark.py --wallets 40000000 --rate RATE`: 4 producers, 4 provers, 64 validator processes, profile `dev`, 60 s, default
settings. The virtual machine ran nothing else and had 32 AMD EPYC cores (family 25, model 1) with AVX2 and SHA-NI, and no AVX-512.
So the IFMA path is not measured here. The rows are in the order of the runs, without warm-up. Every run with figures passed its audit.

| Commit | Offered/s | Finalized/s | p50 ms | p99 ms | Worst 10 s p99 ms | Refusals | CPU µs per transfer: load, producers, provers, validators |
|---|---|---|---|---|---|---|---|
| `fee5176` | 180,000 | Timeout at 200 s | | | | | |
| `e183bf2` | 180,000 | 151,538 | 745 | 22,479 | 22,807 | 5,426,223 | 11, 45, 112, 29 |
| `e183bf2` | 140,000 | 139,614 | 328 | 518 | 549 | 0 | 11, 46, 112, 31 |
| `fee5176` | 180,000 | Timeout at 200 s | | | | | |
| `e183bf2` | 180,000 | 150,912 | 756 | 23,855 | 24,117 | 5,373,171 | 12, 45, 113, 29 |
| `e183bf2` | 140,000 | 139,655 | 278 | 458 | 517 | 0 | 11, 44, 111, 31 |
| `fee5176` | 180,000 | 101,888 | 32,178 | 46,137 | 46,251 | 1,462,723 | 40, 111, 107, 49 |
| `e183bf2` | 180,000 | 153,140 | 752 | 21,889 | 22,086 | 5,371,880 | 11, 44, 112, 28 |
| `e183bf2` | 140,000 | 139,664 | 292 | 458 | 509 | 0 | 10, 44, 111, 31 |
| `0bf8e21`, another machine of that type | 140,000 | 139,500 | 368 | 733 | 846 | 111,344 | 11, 45, 113, 31 |

The timeout covered start-up, load, audit and clean-up, and was too short for the baseline. Against its one result, throughput
is 1.5 times as high, and CPU outside the provers fell from 200 to 84 µs per transfer. The provers use 5 µs more.

## The limit

At 197 µs per transfer, 32 cores allow 162,000/s, and 180,000/s would need 35 cores. The machine was 90% busy at saturation, and
85 to 87% at 140,000/s. There, proving is the longest stage, with a mean of 178 to 257 ms, and it accounts for most of the difference
between the runs. One run cannot tell whether `0bf8e21` or its machine was slower.

On a shared host, `cluster up` starts 1.5 prover threads for each core, here 12 for each prover. One run with
`--set prover.thread_count=20` at 150,000/s reached a timeout of 125 s and has no result. No lower rate or other setting was tried.

## HTTP batches and payouts

On the second machine, alternately, each run on a fresh default cluster with 1 million wallets: `bench --rate 250000 --seconds 4`
with each protocol, the two files of `bench/payout_benchmark.py`, then an audit, which passed. Loads this short include the
pipeline's start and drain.

| Commit | Binary/s | HTTP/s | 15,000 rows, s | 1 million rows, rows/s | Its CPU µs per row | Its peak MiB |
|---|---|---|---|---|---|---|
| `f0f3f5e` | 95,543 | 94,321 | 0.41 | 90,199 | 37 | 153 |
| `0bf8e21` | 154,732 | 138,403 | 0.40 | 126,075 | 13 | 192 |
| `f0f3f5e` | 110,735 | 98,119 | 0.47 | 96,443 | 36 | 134 |
| `0bf8e21` | 161,649 | 152,079 | 0.35 | 147,643 | 11 | 184 |
| `f0f3f5e` | 117,038 | 105,383 | 0.50 | 101,336 | 34 | 155 |
| `0bf8e21` | 163,265 | 146,810 | 0.37 | 140,410 | 11 | 184 |

Receipt look-ups over HTTP (`bench/http_api_benchmark.py`, `0bf8e21`) ran on a shared machine, at 20,000/s with under 1 million
transfers stored. Their p99 was 3.3 ms at a load average of 7, and 14.9 ms, above the goal of 10 ms, at one of 120.

## Idle cores despite a backlog

I expected thread priorities to matter most. These single unaudited runs offered 144,000/s for 15 s to 10 million wallets. They are in
order, and the machine's wait for its host fell from 161 to 24 core-seconds for each pair, which hides any effect on latency.

| Variant | p99 ms | CPU in use | Validators, µs per transfer |
|---|---|---|---|
| None | 4,686 | 79% | 39 |
| A proposal every 100 ms | 5,226 | 73% | 25 |
| All nodes in one session, and so one scheduler autogroup | 4,899 | 78% | 36 |
| One session, proving threads at nice 10 | 7,930 | 72% | 43 |
| One session, `SCHED_IDLE` | 6,799 | 78% | 40 |
| One session, nice 10, 8 threads for each prover | 5,472 | 77% | 38 |
| 8 threads | 6,865 | 75% | 42 |
| Nice 10 | 2,130 | 82% | 32 |
| One session, nice 10, 8 threads, 100 ms | 3,703 | 76% | 23 |
| One session, `SCHED_IDLE`, 8 threads, 75 ms | 2,908 | 82% | 27 |
| 75 ms | 1,225 | 82% | 25 |
| None | 1,245 | 86% | 32 |

Priorities shortened custody and voting by 10 to 20 ms each, and I kept none. The finding was that every variant had both a backlog and idle
cores. Samples of the runnable threads showed why: the provers took turns at being idle for about half a second.

The leader let a lessee's estimated queue drain at the profile's speed. With 48 threads on about 20 free cores, all queues looked empty,
so leases followed the average slowdown, which lags. They all went to one or two lessees until those had become the slowest.

| Change | Its own gain |
|---|---|
| From a median slowdown of 1.5, rank workers increasingly by outstanding work | `proofledger-proving-benchmark --fault contended --rate 60000 --warm-up-ms 2000`: goodput from 48,820 to 59,804/s, p99 from 1,136 to 442 ms. Identical results without contention at 150,000, 190,000 and 210,000/s. Contended `dev` at 640,000/s went from 79 to 88 ms. |
| `cluster up` sets 100 ms between proposals where provers share a host with 32 or more validators | Validators from 31 to 19 µs per transfer. Other deployments keep 50 ms. |
| A cursor instead of binary searches in the partial tree that splits a witness | The tree's work for a job of 12 segments fell from 15.6–16.9 to 7.7–10.0 µs per transfer, on a saturated machine. Provers fell from 112 to 109 µs, fewer repeated leases included. |

Not built: longer lists for signature verification, which takes about 20 µs per transfer against 12 for lists of 512.

The next runs alternated on a quiet machine with AVX2 only and 40 million wallets. All passed their audits, without a refusal.

| Version | Offered/s | p50 ms | p99 ms | CPU µs per transfer: load, producers, provers, validators |
|---|---|---|---|---|
| `fee5176`, 20 s | 80,000 | 334, 299, 282 | 468, 425, 403 | 39–42, 118–122, 107–108, 72–76 |
| All three changes, 60 s | 140,000 | 257, 252, 243 | 393, 371, 362 | 10–11, 45–46, 109, 19 |

So no regression without IFMA remains: producers take 38% of the baseline's CPU for each transfer. The proving stage has a mean of 116 to 128 ms.

A repeat at the later commit `e0910e8` got a machine on an oversubscribed host, so it neither confirms nor refutes that result.

| Offered/s | Wait for the host, core-seconds (above: under 3) | Result |
|---|---|---|
| 140,000 for 60 s | 494 | None: timeout at 150 s |
| 140,000 for 30 s, a proposal every 50 ms | 290 | 98,516/s, p99 21.6 s |
| 155,000 for 30 s | 16 | 148,430/s, p99 3.2 s, and one view change of unknown cause |

## Other ledgers

The [figures](superseded-runs.md#other-ledgers) are from these set-ups.

| System | Set-up | Also tried |
|---|---|---|
| proofledger with the three changes | `bench/local_benchmark.py --validators 4 --seconds 15`; all runs passed their audits | |
| OpenCBDC | 3 atomizers, 1 shard, 1 watchtower, 1 archiver, blocks of 250 ms; 4 sentinels and 4 signing load generators, each with 1,500 transactions in flight, of two inputs and two outputs | 2 generators: 5,344/s. With two shards almost nothing was confirmed, for a cause that I did not find. |
| TigerBeetle, a build of commit `1e2826e` without a release number | `benchmark --account-count=1000000 --account-distribution=zipfian --transfer-count=2000000 --clients=4`, 2 GiB of grid cache, all replicas on one disk | 1 client: 98,856/s with a p99 of 158 ms. A tuning run with 4 gave 127,410/s. 4 million transfers filled the 24 GB disk. |
