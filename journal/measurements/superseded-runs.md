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

## Execution and commitment of ids

`ledger_benchmark`, before the [versions of id tries](../decisions/storage/id-trie-versions.md). Under rules version 3, with 1 million accounts, ids in memory and a load average of 50 to 70:

| All transfers have | Execute | Commit | Witness bytes |
|---|---|---|---|
| Nonces, in either format | 145-187 ns | 0.60-0.72 µs | 590 |
| Consecutive ids | 0.8-0.9 µs | 2.7-3.2 µs | 700 |
| Random ids | 1.8-2.0 µs | 6.3-7.0 µs | 990 |

## Pages of ids

`id_store_benchmark --initial-count 20000000 --count 1000000 --buffer-mib 64 --evict`. Three runs at commit `556e7114`, on 32 shared cores at a load average of 26 to 37, with 946 MiB of pages:

| For one payment | Value |
|---|---|
| Pages read | 0.96, in 9.8 to 12.4 µs |
| Bytes written | 187 of pages, and 88 of snapshots |
| Execution | 0.4 to 0.5 µs |
| Commitment | 2.2 to 6.0 µs, on up to 8 threads |
| Witness, which only one holder builds | 595 bytes, in 5.0 to 8.4 µs |

So that disk limits a holder to 80,000 to 100,000 random keys a second on uncached pages.

## Graceful restarts

Restarting 4 leaders, 4 provers and 4 relays within 30 s at 20,000 transfers a second gave a p99 of
0.79 to 0.84 s and a maximum of 1.01 s in three runs, with 32 validators on home links and the `dev` profile, on
one 32-core machine at a load average of 51 to 70: `bench/failure_benchmark.py test_graceful_restarts` at commit `e183bf2`.

## Exchanges

`bench/exchange_benchmark.py --validators 7 --leg-rate RATE`, with and without exchanges. Both exceed the capacity. Everything ran on one 8-core AMD EPYC virtual machine with AVX-512 IFMA, at commit `1569b3f`,
with a million wallets in one currency. Both audits passed.

| Proof profile | Offered legs/s | Plain, legs/s | With exchanges, legs/s |
|---|---|---|---|
| `dev`, which charges for each leg | 80,000 for 15 s | 46,300, 46,800, 44,900 | 47,800, 49,500, 44,400 |
| `--set proof_profile.transfer_cpu_us=1` | 450,000 for 10 s | 200,000, 190,000, 160,000 | 294,000, 243,000, 190,000 |

## HTTP batches

Batch submission finalizes 138,000 to 152,000 transfers a second, 89 to 94% of the binary protocol's rate on the same cluster. That is from three runs of `proofledger bench --rate 250000 --seconds 4 --protocol http` at commit `0bf8e21`, with 4 producers and
1 million wallets on the same 32 AMD EPYC cores (AVX2).

## Soak test

`bench/soak.py --seconds 3600`. With `--rate 5000` at commit `78bfba6`, on
one 8-core virtual machine, it passed, with 276 MiB for a producer in the second quarter and 288 MiB in the last.

## Sharding

Sixteen producers on 4-core virtual machines, in four sites 20 ms apart, stored 16 million transfers among 10 million wallets at 80,000/s.
The audited run had the changes up to `79657e5`, the profile `dev` and 8 validators. `bench/history_cost.py` then measured the idle cluster, with all files in
the page cache. Times are the range of three alternating runs. Bytes are the measured size of one copy times the number of copies.

| Measure | Every block local | Sharded |
|---|---|---|
| Bytes for each old transfer on all 16 disks, of which index and headers take 303 | 2,085 | 1,306 |
| Receipt over HTTPS, p50 and p99, ms | 5.9-6.3 and 12-13 | 10.1-11.2 and 15-22 |
| Page of 1,000 outcomes, p50, ms | 9.8-9.9 | 13.5-15.2 |
| Statement page of up to 100 entries, p50 and p99, ms | 27 and 53-59 | 31-34 and 81-89 |
| From erasing a producer to `/readyz`, s | 32.9-34.4 | 34.5-36.0 |

The sharded queries all start in a block that the producer lacks. Snapshots add a constant 1.3 GB to each disk. The chain had only four
segments; on a longer one, the index waits for the shards, so an erased producer may lose more time.

## Simulated degradation

`degradation_tests`, before version 0.4.0.

| The hardest cases in ms, with seed 1 | Gap | Slowest transfer |
|---|---|---|
| The leader's domain withholds, with the provers two-thirds busy | 539 | 1,755 |
| The leader withholds, with a colluder in another domain | 645 | 1,658 |
| The leader and its successor have half of their links | 476 | 1,487 |
| Both run a tenth of the time | 508 | 1,417 |

## Faults at peak with version 0.3

![Receipts and latency during three faults](../../docs/images/failover.png)

| Second | Fault | Gap, ms | Slowest transfer, ms |
|---|---|---|---|
| 5 | The leader is killed | 653 | **1,249** |
| 30 | The producers, provers and aggregators of a site without the leader are paused | 474 | **6,363** |
| 50 | Those of the leader's site run a fifth of the time | 887 | **5,694** |
| | Across continents, the leader is killed | 788 | 2,142 |

## Simulated overloads with version 0.3

At twice the capacity, the goals were met only when provers were the limit.

In the [simulator](../../docs/internals/simulator.md), with eight producers, a capacity of 4,000 transfers a second and one seed
(`PROOFLEDGER_OVERLOAD_SECONDS=60 degradation_tests --gtest_filter='OverloadTest.*'`):

| Limit | Provers | Disks | Protocol threads | Uplinks |
|---|---|---|---|---|
| Share of the capacity that carried transfers | 99% | 100% | **94%** | 97% |
| Light p99 | 813 ms | **1,094 ms** | **1,387 ms** | 956 ms |
| Light transfers that met a refusal, of 120,000 | 0 | **129** | **1,402** | **1** |

Real hosts were [measured](../measurements/superseded-runs.md#overload) only with earlier admission code. They met the latency goal with provers as the limit, and had a light p99 of 1.4 to 1.8 s with links or CPU.

**Saturated disks miss the goals by far:** snapshots and index tables take them from the block log for seconds, and light senders wait for tens of
seconds. Those runs have no complete audit; the [journal](../decisions/ordering/admission-pacing.md#disks) has them.

With the default settings, proving at half speed for 30 s leaves only about 0.4 s of work executed and unproven. The rest waits in the clients, which
resend it after `overloaded`: it has no pending outcome, and is lost with a client that did not store it. With the leader and its disk erased meanwhile, all was final 41.5 s
after the load, at 24,616 transfers a second on one 32-core machine with a load average of 45
(`bench/failure_benchmark.py test_default_backlog --prover-thread-count 1 --overload-seconds 30 --wallet-count 100000 --validator-count 4`).
A deep tail needs a raised `queue_delay_max_ms`. In one [simulated run](../decisions/proving/shared-provers.md) at full size, with the leader killed and erased, a tail of 2.25 million was final 29.4 s after the load, and 0.8 core-seconds of proving were repeated.

## Keys on one machine with version 0.3

Below, every transfer has a key. Commit `556e7114` on one otherwise idle machine of 32 AMD EPYC cores, with 4 producers, 2 provers, 8 validator processes, 100,000 wallets,
1 µs of proving and no added delay. Each run lasted 15 s. The first command stores 7 million keys:

```sh
bench/key_benchmark.py --cluster DIR --producers 4 --provers 2 --validators 8 --wallets 100000 --rate 130000 --seconds 55 \
  --set producer.id_buffer_mib=16 --set producer.id_cache_mib=64 --set proof_profile.transfer_cpu_us=1
bench/key_benchmark.py --cluster DIR --keys random --rate 100000 --seconds 15
```

| Keys | Offered/s | Runs | p50, ms | p99, ms | Refusals |
|---|---|---|---|---|---|
| Consecutive | 150,000 | 1 | 237 | 337 | 0 |
| UUIDv7 | 150,000 | 1 | 342 | **519** | 0 |
| Random | 100,000 | 3 | 237 to 250 | 380 to 398 | 0 |
| Random, with `--evict` | 30,000 | 1 | 158 | 207 | 0 |
| Random, for the first 55 s | 130,000 | 1 | 596 | **20,185** | 793,000; 104,000/s finalized |

A holder had 440 to 930 MiB of pages, and 80 MiB of buffers and cache. **Except with `--evict`, the operating system cached the pages.** The four holders share
one disk, which cannot serve each of them 100,000 reads a second. [One holder's store](../../docs/internals/storage.md#performance) read 80,000 to 100,000 uncached pages a second.

## Switching releases

All nodes [switch](../../docs/operate/upgrades.md) to a release with another protocol under load: 4 producers, 4 provers and 32 validators on emulated home links, as processes on one 32-core
AMD EPYC machine, with nonces. The target for the longest time without a receipt is 2 s. Every transfer got a verified receipt.

| Scenario | Wallets, transfers a second, proving | Longest gap, ms | Slowest transfer, ms | Duration of `submit`, s |
|---|---|---|---|---|
| All nodes, with 2 aggregators and a replica | 40 million, 150,000, 20 µs | 605, 489, 567 | 3,547, 1,689, 1,635 | 23, 16, 15 |
| The same with one standby, and no replica | 40 million, 150,000, 20 µs | **8,831** | 19,082 | 20 |
| All nodes, with 2 aggregators and a replica | 1 million, 20,000, `dev` | 631 | 1,388 | 1.5 |
| Three validators lack the release, one of them a relay; no aggregator | 1 million, 20,000, `dev` | 771, 697 | 1,728, 1,785 | 1.5 |
| The first leader lacks it | 1 million, 20,000, `dev` | 1,137, 1,021 | 1,898, 1,773 | 1.9 |

```sh
bench/failure_benchmark.py UpgradeGapTest --wallet-count 40000000 --rate 150000 --load-seconds 40 --set proof_profile.transfer_cpu_us=20
```

The standbys replayed about 10 s of load. With a snapshot that is minutes old, `submit` takes longer, and the gap does not. Thousands of validators and distant sites were not measured.

## Restart

`bench/restart_benchmark.py`. With 250 million wallets and 3 producers, at commit `e3a0767d`, one unaudited run took **29.0 GiB** against a target of 28, and served 41 s after a kill against 60.
From 2 to 20 million transfers of history, at 4 million wallets, the [time to ready](../decisions/testing/audit-cost.md) went from 0.75 to 0.86 s, and a resumed audit from 1.9 to 1.8 s; these are medians of three runs.

## Replacing every disk

`bench/replace_disks.py run --batch-size 2` erased all 8 producers of a smaller deployment at 150,000 transfers a second, two at a time,
each pair as soon as the previous one was ready. Commit `909f397`: 40 million wallets, profile `dev`, 4 prover hosts, 2 load hosts and
64 validator processes on one host, all with 8 AMD EPYC cores, with no added delay.

| Measure | Target | Result |
|---|---|---|
| Fewest copies of a final block, counted in the files at each erasure | 3 | 6, and 8 at the end |
| From erasure to current state, and to ready | 120 s to current | 9 to 48 s, with 4 to 23 million transfers of history |
| Latency over the 210 s | | p50 195 ms, p99 361 ms, slowest 734 ms |

## One machine

`bench/local_benchmark.py --producers 4 --wallets 40000000 --rate RATE` on 32 virtual AMD EPYC cores, with the profile `dev`, for 60 s.
The goal with AVX2 is 140,000/s with a p99 of 500 ms. **Three of three runs met it**, with the changes up to `a2ab6f1`.

| Offered/s | Finalized/s | p50, ms | p99, ms | Worst 10 s p99, ms | Refusals | CPU in use |
|---|---|---|---|---|---|---|
| 140,000 | 139,456 to 139,477 | 243 to 257 | 362, 371, 393 | 391 to 417 | 0 | 80% |

A transfer takes 184 µs of CPU: 109 in provers, of which the profile prescribes 101, 46 in producers, 19 in validators and 10 in
the load generator. On an [oversubscribed host](one-machine.md), **the rate did not hold**.

With AVX-512 IFMA, the goal is 180,000/s, and one run at `d4d2ef9` on 32 such cores met it: 179,415 finalized a second, p50 272 ms,
p99 408 ms, worst window 438 ms, no refusal, and 92% of the CPU in use.

## Other ledgers

Three alternating runs of about 15 s on one virtual machine with 8 AMD EPYC cores and AVX-512 IFMA. Each system had 1 million accounts
or outputs and its own load generator on those cores. Ratios are of medians.

| System | Transfers/s | p99, s | `dev` against it | Without the cost | It leaves out |
|---|---|---|---|---|---|
| proofledger, `dev`, 55,000/s offered | 40,066 to 42,556 | 8.3 to 9.3 | | | |
| Without the cost: `proof_profile.transfer_cpu_us=0`, 140,000/s offered | 131,897 to 138,052 | 1.4 to 3.1 | | | The stand-in's added CPU time; provers still replay every transfer |
| OpenCBDC atomizer, 3 replicas | 6,296 to 8,115 | 0.9 to 1.2 | 6.5 | 21 | Byzantine fault tolerance, a state root, proofs |
| TigerBeetle, 3 replicas | 108,354 to 116,570 | 0.6 to 0.7 | 0.37 | 1.17 | The same, and signatures |

Latencies are not comparable: proofledger's open-loop load exceeded its capacity, and the others' loads are closed-loop. The other two were
[barely tuned](one-machine.md#other-ledgers), and are designed for a machine for each node.

## Object storage

`bench/object_benchmark.py --seconds 20` offers 150,000/s to 4 producers, 4 validators and 1 million wallets, at 1 µs of proving. One producer
[ships](../../docs/operate/object-storage.md) to three MinIO servers. All run on one machine with 32 virtual AMD EPYC cores, over loopback without TLS, so the figures omit
a store's network. They are the ranges of three runs before version 0.4.0 that alternated with `--stores 0`.

| Measure | No store | Three stores |
|---|---|---|
| Shipping lag, median and maximum, ms | | 590-598 and 1,103-1,161 |
| Payments' p99, ms | 195-219 | 206-227 |
| CPU of that producer, s | 36-43 | 49-54 |
| Uploaded to each store, snapshots included, MB | | 502-507 |
| Filling an emptied store, MB/s and blocks/s | | 323-419 and 407-438 |
| `download`, MB/s | | 291-328 |

## Outcome index

`build/release/bin/history_benchmark --directory NEW_DIRECTORY` stores 100 million transfers (12 GB), then queries them
while 150,000/s more arrive. Half come from one sender; other senders and recipients follow Zipf 0.9 over 40 million. One
run at commit `e183bf2`, at a load average of 51 to 77:

| Measure | Value |
|---|---|
| Index CPU per transfer, compaction included | 1.6 µs: 0.24 cores at 150,000/s |
| Index size | 26.4 bytes per transfer; 655 MiB of memory |
| Receipt look-up | p50 0.70 ms, p99 5.6 ms |
| The same from the disk | p50 1.7 ms, p99 11.5 ms |
| Statement page of 100 entries | p50 0.7 ms for the busiest wallet, 14 ms if each entry is in another block |

## Simulated failover at peak

The slowest transfer of `proofledger-deployment-benchmark --validators 40 --scale 64 --seconds 4 --warm-up-seconds 2 --seed 31` in ms, the failed site's clients included, before version 0.4.0.
Bold figures miss the [targets](../../docs/reference/failures.md#slow-silent-and-lying-producers).

| `--fault` | Regional: leader | Its site | Site 2 | Global: leader | Its site | Site 2 |
|---|---|---|---|---|---|---|
| `lose-power` | 1,037 | 1,099 | 768 | 1,925 | 2,117 | 1,455 |
| `pause` | 875 | 1,127 | 770 | 1,916 | 2,110 | 1,455 |
| `isolate` | 938 | 1,069 | 769 | 2,026 | **2,400** | **1,579** |
| `partition` | 865 | 1,090 | 708 | 1,913 | 2,294 | 1,448 |
| `block-output` | 918 | **1,258** | 991 | 2,040 | **2,527** | **1,648** |
| `block-input` | 934 | 1,095 | 649 | 1,802 | **2,748** | **1,585** |
| `lose-packets` | 1,038 | 1,191 | 762 | 2,076 | 2,282 | **1,555** |
| `limit-links` | 983 | 1,133 | 1,077 | 1,731 | **2,739** | **1,828** |
| `slow-disk` | 752 | 823 | 766 | 1,100 | 1,186 | 1,298 |
| `throttle` | 888 | 995 | 604 | 1,348 | 1,243 | 1,162 |
| `withhold-data` | **1,413** | **1,526** | **1,285** | **2,782** | **3,170** | **2,661** |

## Payday

A [payday](../../docs/operate/benchmark.md#payday) with 50,000 apps ran on 6 replicas and 16 client processes, which shared 32 AMD EPYC cores with the cluster. Three runs of `bench/payday.py` at commit `eaaad5c4` had no wrong or missing answer.

| Measure | Goal | Result |
|---|---|---|
| From a block's release to the credit's event, at 5,000 credits a second | 50 ms | p50 13 to 14 ms, **p99 66 to 107 ms** |
| The same for 50,000 credits at once | 50 ms | **p50 131 to 191 ms, p99 309 to 391 ms** |
| All reconnect together | 15 s | 7.2 to 9.7 s |
| The same while all pay, and a replica and the leader are killed | 15 s | **16.6 to 19.2 s** |

## Replicas

With one core each, four replicas served 3.1 times the balances of one; the goal is 3.6. In overload they served 2.2 to 2.9 times as many. The [plot's](../../docs/images/replicas.png) bars span the runs, which took 3 to 5 s with their handshakes,
on one 32-core AMD EPYC machine at commit `eaaad5c4`: `bench/read_benchmark.py --replicas N --cpus 1 --wallets 1000000 --rate 2000 balance:RATE`.

## Audit of the reference deployment

One audit covered the [runs](../../docs/reference/performance.md#reference-deployment) of `dd60a6e8` and their faults, except the run with offline stake, which had its own. Its replay passed, as did 15 of its 16 signature shards; the other's result was lost with its host.

## Large proofs

In a simulation with 4,000 validators and 256 KiB proofs,
a producer sent them 13.4 Mbit/s on 25 connections, a validator received 0.54 Mbit/s on average, and the busiest relay sent 4.97.

## Connections

One producer of four, confined to 8 cores of a 32-core AMD EPYC, with 4 validators, 1,000,000 wallets, the `dev` proof profile and no emulated delay. Three audited runs of each row, all over TLS:

```sh
bench/connection_benchmark.py --cpus 8 --rate 20000 --seconds 15 --connections 9000 --subscriptions 5000
bench/connection_benchmark.py --cpus 8 --wallets 20000 --rate 500 --seconds 2 --connections 7000 --subscriptions 7000 --reconnect-at 1
```

| Measure, with 14,000 connections | Result |
|---|---|
| 20,000 single transfers a second, to a verified receipt | p50 138 to 142 ms, p99 186 to 193 ms |
| 10,000 pushed outcomes a second, after the block's first receipt | p50 8 ms, p99 41 to 44 ms, at most 69 ms |
| The node's CPU for each transfer, with those events and the handshakes | 227 to 232 µs, of which 43 on the protocol thread |
| The node's growth in memory, with that of the ledger | 450 to 454 MiB |
| All reconnect together, with resumed sessions | 3.5 s |

## Producer count

![Throughput against producer count](../../docs/images/scaling.png)

The line shows single overloaded runs near commit `9ff08dd`, whose admission window held the rate below the capacity. Every producer executes every
transfer, so more of them divide only signatures, witnesses and clients. [data/scaling.csv](../../docs/data/scaling.csv) has the loads and audits, and
`bench/plot_scaling.py docs/data/scaling.csv --output docs/images/scaling.png` draws the plot.

## Replica count

![Verified balances a second against replica count](../../docs/images/replicas.png)

With one core each, four replicas served 3.1 times the balances of one in [earlier runs](#replicas) with `--replicas N --cpus 1`; the goal is 3.6.
`bench/plot_replicas.py docs/data/replicas.csv --output docs/images/replicas.png` draws the plot from [data/replicas.csv](../../docs/data/replicas.csv).

## Validator count

[Consensus](../../docs/internals/consensus.md#costs) has the simulated costs at 4,000 validators, and [data/fan-out.csv](../../docs/data/fan-out.csv) has the
runs of the plot, with their options. They precede the aggregators: `hybrid` and `direct` are paths that those replaced. A 256 KiB proof takes a relay's uplink 2 s, so it is [paced](../../docs/internals/consensus.md#large-proofs).

![Producer traffic and latency against validator count](../../docs/images/fan-out.png)

`bench/plot_fan_out.py docs/data/fan-out.csv --output docs/images/fan-out.png` draws the plot. With 16,000 validators a
producer exceeds its budget: 41 Mbit/s and 132 connections, measured without provisional votes.
