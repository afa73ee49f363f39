# Earlier measurements

Figures that the manual once published, in its words and with their commits. The code has changed since, so they are for
comparison only. [Performance](../../docs/reference/performance.md) has the current ones.

## Backup and restore

One run, recorded in commit `698ffab`, on a busy 32-core machine with all files in the page cache: a producer with 4 million
wallets at 5,000 transfers/s. Backups at peak load, and of terabytes, are not measured.

| Command | Size | Time | CPU |
|---|---|---|---|
| `backup` at the default rate | 246 MB | 2.7 s | 0.34 s |
| `restore` | 246 MB | 0.4 s | 0.19 s |

## An erased producer

A producer is killed and its data directory erased, three times. The cluster has 4 producers, 4 provers and 4 validators
with the profile `dev`, over loopback and on 6 cores of a busy machine, with all files in the page cache. The table was
recorded in commit `20a6614`, and the [journal](../decisions/storage/recovery.md) has the method. [Performance](../../docs/reference/performance.md) has
recovery at 150,000 transfers/s.

| Wallets | Load | From restart to serving | To complete history | Peak memory |
|---|---|---|---|---|
| 1 million | 10,000/s | 1.5-1.6 s | 2.3-2.5 s, for about 400,000 transfers | 0.24 GiB |
| 40 million | 8,000/s | 21.5-23.8 s | Not measured | 5.2 GiB |

## Block log, snapshots and header store

Three runs on a 32-core AMD EPYC virtual machine with other load, with all files in the page cache. Reads from a cold
disk are not measured. The table was recorded in commit `3b49482`.

`build/release/bin/storage_benchmark --directory NEW_DIRECTORY`

| Operation | Time |
|---|---|
| Append and sync a block of 7,500 transfers | p50 6.9-7.7 ms, p99 12-20 ms |
| The same while a snapshot is written | p50 7.2-9.6 ms, p99 11-19 ms |
| Read and verify such a block | p50 1.2-1.5 ms |
| Open the block log, with about 470 blocks in the newest segment | 1.1-1.4 ms |
| Write a snapshot of 40 million accounts (2.26 GB) | 3.3-3.8 s |
| Read it | 1.0-1.2 s |
| Append a header with its certificate | p50 4 µs |
| Read a finality proof at a random one of 1 million heights | p50 31-35 µs |
| Open that header store | 14-57 ms |

## Transport

`ninja -C build/release transport_benchmark && build/release/bin/transport_benchmark` runs one link on loopback, with both
ends in one process. These are the ranges of three runs on a 32-core AMD EPYC virtual machine that other builds were using.
CPU time is the sum of both ends. This section was recorded in commits `54cba05` and `50fce46`.

| Network threads | 100 B, million messages/s | 40 KB, MB/s | 40 KB, CPU µs a message | 1 MB, MB/s | Round trip, µs |
|---|---|---|---|---|---|
| 0 | 4.37 to 5.09 | 848 to 931 | 79 to 82 | 856 to 880 | 150 to 166 |
| 1 | 2.74 to 3.04 | 811 to 848 | 90 to 94 | 710 to 780 | 495 to 582 |

A home link carries 1.20 MB/s up and 6.00 MB/s down.

With 32 validators on home links and an almost idle ledger, a validator peaks at 12.3 MiB of resident memory, and a relay with 15
children at 13.2 MiB.

## Slow and silent producers on separate machines

These are single audited runs on separate 4-core machines: 150,000 transfers a second, a million wallets, 8 producers in four domains,
40 validators on emulated home links, and 0.02 ms of proving for each transfer.

| Fault | p99 of the worst second, ms | p99 5 s later, ms | Commit |
|---|---|---|---|
| The leader's link at 90 Mbit/s | 1,511 | 547 | `dd866c3` |
| The leader is paused; the run's longest gap was **1,049** ms | 1,671 | 584 | `dd866c3` |
| The leader runs a fifth of the time | 1,761 | 711 | Shortly before `3427806` |
| A domain without the leader is cut off | 1,630 | 711 | The same |
| A follower's link at 60 Mbit/s | 1,163 | 733 | Shortly before `79c3aa1` |
| A follower's disk at 3 MiB/s | 983 | 565 | The same |

## A proving backlog: single runs at `e2734ae` and `511259e`, on loopback on a saturated 32-core machine

| Run | Result | Load average |
|---|---|---|
| Tail: 49,230/s for 98 s, 8 threads at 0.3 ms a transfer, a million wallets (`test_tail_survives --prover-thread-count 2`) | Leader erased at 2,251,573 unproven; 512 transfers (0.17 core-seconds) proven twice; drained 122 s after the load; at most 1,135 MiB for each producer | 33 |
| Full tail: 7,384/s for 60 s, 4 threads with the costs of `reference`, a limit of 100,000 (`test_full_tail --prover-thread-count 1 --transfer-cpu-us 1000 --tail-size 400000 --wallet-count 100000`) | Goodput 95.5% of capacity; 98.6% of prover CPU useful; 93,055 refusals; 128 MiB for each producer | 40 |
| `stark`: 100/s for 15 s, 4 threads (`stark --prover-thread-count 1 --stark-rate 100 --wallet-count 10000`) | Median 19.5 s, slowest 24.7 s | 32 |

At twice the capacity, the tail takes as long to drain as it took to build. Draining 2.25 million transfers in 45 s needs
a capacity of 50,000/s, which is 54 cores under `reference`.

## Faulty relays: single runs at `e2734ae` and `511259e`, on loopback on a saturated 32-core machine

With 502 validator processes, 167 of them faulty, 1,000 transfers a second, and
`--wallet-count 10000 --set consensus.proposal_interval_min_ms=400`:

| Faulty relays | Slowest transfer, ms | Busiest producer: connections | Mbit/s, both directions | Load average |
|---|---|---|---|---|
| 26 of 52, dropping selected votes | 20,516 | 28 | 4.3 | 44 |
| All 52, with mixed behaviors | 16,869 | 96 | 15.6 | 38 |

The fault begins under load, and both runs had two view changes. In the simulator, the first scenario delays a transfer
by at most 6.4 s; the cause of the difference is not established.

With every relay faulty, all honest validators connect to producers, which exceeds the budget of 64 connections. Traffic
grows with the proposal rate, so the default interval would exceed the budget of 20 Mbit/s too.

Validators try their own relays again after 20 s, and after four times as long each further time. While the relays still
omit votes, each such trial delays transfers; in the simulator, with 100 validators, to 1.5 to 3.4 s.

## The pause of a membership change

The longest gap between receipts during a change, in three runs each of `bench/failure_benchmark.py MembershipGapTest --rate 3000
--wallet-count 100000 --load-seconds 8 --repeats 3`. The target is 2 s. There were 4 producers, 4 provers with the profile `dev`,
and 32 validator processes with emulated home links, on one 32-core machine with a load average of 65 to 81. The table
was recorded shortly before commit `9ba8d1c`.

| Change | Longest gap, ms | Slowest transfer of all runs, ms |
|---|---|---|
| None | 340, 341, 368 | 557 |
| A validator joins | 470, 490, 505 | 965 |
| A relay leaves | 606, 684, 893 | 1,378 |
| A prover is replaced | 424, 540, 612 | 1,213 |
| The leader leaves | 458, 522, 540 | 1,037 |
| A validator leaves, and the leader is killed before the hand-over | 601, 669, 733 | 1,510 |
| The same, just after the hand-over | 646, 840, 943 | 1,387 |

## Payouts on six busy cores

```sh
taskset -c 0-5 bench/payout_benchmark.py --validators 7 --wallets 100000 --rate 60000
```

The cluster (4 producers, 4 provers, profile `dev`) and the command shared 6 cores of a busy 32-core AMD EPYC virtual machine.
Its load was 90. Times cover the whole process, with `--results`, and were recorded in commit `de86b81`. One wallet paid all
files without a name, so each was compared with the earlier ones.

| | Three runs |
|---|---|
| 15,000 rows, after 0, 1 and 2 million | 0.76, 1.05 and 1.27 s |
| 1 million rows | 29,800, 30,700 and 33,700 rows/s, which is the cluster's limit |
| Relative to a saturating `bench` just before | 88%, 95% and 107% |
| Peak memory and CPU, 1 million rows | 116 MiB, and 9 µs for each row |
| The paid file of 1 million rows again (one run) | 6.3 s and 174 MiB; as a dry run, 10.7 s and 86 MiB |

## States of the model, at `2220c54`

All of these hold. A view has one base unless stated.

| Configuration | Rounds in each view | Open ballots | Faults and options | States |
|---|---|---|---|---|
| `three_views` | 2, 2, 2 | 0 | Two bases | 636,143 |
| `three_rounds` | 3, 3 | 1 | Four bases | 671,615 |
| `five_rounds` | 5, 4 | 0 | Two bases | 214,053 |
| `invalid_blocks` | 3, 3 | 0 | Two bases; a block without proof, one without custody | 12,573 |
| `hidden_locks` | 2, 2 | 2 | | 2,006,232 |
| `hidden_lock_progress` | 2, 2 | 1 | Progress | 898,709 |
| `pending_locks` | 4, 1 | 1 | Progress | 1,237,582 |
| `invalid_order_tips` | 3 | 2 | Progress; a block without proof, one without custody | 31,232 |
| `intact_disks` | 2, 2 | 0 | Two bases; two restarts, of one or all validators; progress | 3,095,534 |
| `mixed_restarts` | 2, 2 | 0 | Two of: mass restart, old disk, empty disk; progress | 1,337,528 |
| `empty_disk` | 5, 2 | 1, from before the restart | One empty disk | 8,152,780 |
| `old_disk` | 2, 5 | 1 Join, likewise | One old disk | 2,144,829 |
| `two_lost_disks` | 6, 2 | 0 | Two empty disks | 1,387,869 |
| `old_disk_as_fault` | 2, 2 | 1 | No Byzantine validator; an old disk signs Joins | 1,035,242 |
| `old_disks_in_turn` | 4, 2 | 1 Join, from before the restarts | Likewise, twice, but one faulty at a time | 3,103,368 |
| `implicit_first_view` | 2, 2 | 0 | As `mixed_restarts`; view 1 needs no Join | 1,027,856 |
| `mass_restore` | 3, 2 | 1 | All restart, any number of them from detected copies | 2,111,338 |
| `one_third_faulty` | 3, 3 | 0 | Two bases; three validators, one Byzantine | 2,780 |

## The finality gap at a hand-over

In the simulator, with 4,000 validators on home links, the longest finality gap at a hand-over is 0.74 s. It is 1.04 s if the
leader crashes at the boundary, and 1.64 s if it is partitioned (recorded in commit `ae029b4`). [The journal](../decisions/membership/handover.md) has the command.

## Backlog and recovery

These were measured at commit `a4798bc`, with the earlier protocol, and not repeated at full size. A backlog this deep
needs a raised `queue_delay_max_ms`: by default, producers [refuse](../../docs/internals/protocol.md#backpressure) the excess.

| Measure | Target | Result |
|---|---|---|
| Backlog: final after the load ends | 45 s | 32.5 s, from 2.39 million unproven |
| Backlog: proving repeated after the leader is erased | 10 core-seconds | 1.3 |
| Backlog: share of prover CPU in proofs | 95% | 98.8% |

For the backlog, the provers ran 80 threads, half of what the load needs, for 30 s at peak. Goodput was 73,400 transfers a
second while the backlog grew and 74,700 while it drained, of the 76,500 that the profile allows. No block was dropped.
Clients of the killed leader resent their transfers to get receipts.

![The backlog grows for 30 s and drains](../../docs/images/backlog.png)
