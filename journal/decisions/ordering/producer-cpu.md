# The producer's threads at a million transfers a second

> Later: The execution thread and cheaper finalization were [built](throughput-ceiling.md).

2027-01-08. [The index](../storage/index-pages.md) has its own entry.

## Problem and roofline

Sixteen producers held 520,000 transfers a second at a p99 of 1.76 s, and collapsed at 750,000 with half of their CPU idle. The first
seconds after a step in load were twice as slow. At 1,000,000 a second, a producer with six free cores has 6 µs for a transfer, and each
serial thread 1 µs. A thread that is over about 70% busy adds queueing delay.

The floors assume 17 ns for a prefetched random cache line ([state tree](../ledger/state-tree.md)), 10 ns for a BLAKE3 compression in AVX-512, and
1.5 random accounts in a transfer. They are calculated, for blocks of 50,000.

| Thread | Work for each transfer | Floor, ns |
|---|---|---|
| Protocol | Execute and finalize: 2 passes over 1.5 records and their finalized copies. Look for a subscription. | 150 |
| Protocol | Admit one transfer in 16: 4 random lines and 3 compressions | 10 |
| Commit | The same 2 passes, and 2 compressions for the outcome tree | 150 |
| Tree, on 4 threads | 1.25 distinct buckets, each with 15 compressions and 12 lines | 440 |
| Index, on 3 or more | Sort 2.5 entries twice, and write 1.2 rows twice | 900 with RocksDB |

## What the profile showed

Eight producers on 8-core EPYC virtual machines, 40 million wallets, 64 validators with home links, 10 µs of proving a transfer,
500,000 a second offered. With 8 producers, each admits as much as one of 16 does at twice the rate.

I expected execution to lead. The first symbol of the protocol, block-writing and index threads was instead the kernel's page clearing:
18%, 24% and 33% of their samples. These machines return free pages to their host, so every page that the guest takes anew faults
there. `dd` wrote 248 MB/s through the page cache and 2.7 GB/s without it. That is the slow start: a step in load grows the tail, the
finalized records and the index's buffers, at 4 ms a megabyte, on the threads that the tail waits for. It also feeds a collapse, because a
backlog needs more memory. jemalloc made it permanent by returning every free extent of 8 MiB at once, which is one large block.

## Memory

| Option | Verdict |
|---|---|
| Only never return memory (`dirty_decay_ms:-1`) | Not built. The first use stays slow, and one backlog raises the resident size for good. |
| Pools for block buffers | Not built. Batches, trees, witnesses and the index's buffers would each need one. |
| A resident reserve that a purge hook skips (commit `79cded0`) | It deadlocked; see below. |
| **A resident reserve in an arena that never purges** | 40 bytes an account and at most 1.5 GiB, in huge pages, faulted in during the start. Every 10 s, a thread returns the free memory beyond it, if that is over 512 MiB. |

The first million finalized records of each store are also touched while the state loads. Page clearing fell from 18% of the protocol
thread to 1.3%, with a backlog in both runs. The resident size without a backlog rose from 5.6 to 7.0 GiB, of which 0.3 is the tree level
below. I first evicted large synced writes in the file layer too, and removed that when the record log got its own eviction.

The hook version passed every run for half an hour. Then I loaded the two account stores on two threads, and five of eight producers
hung at their start. The new thread was waiting inside jemalloc 5.3.0 for a lock that no running thread held, apparently because a custom
hook re-enters the set-up of a thread's cache. The index starts threads all the time, so the parallel load had only made it likely. With
that load, three of three local clusters hung with hooks, and none without. The parallel load stays out: it still took 19-21 s, against the
21.5-23.8 s that an earlier version needed for a whole restart.

The cluster figures here are from the hook version. The final one had the same 7.0 GiB over 18 million transfers on one machine.

## Execution and commits

`ledger_benchmark`, 40 million accounts, blocks of 50,000, the busy wallet's nonces shuffled over a block. CPU time of all threads in ns a
transfer. The variants ran at the same time, at a load average of 35 (one run) or 70 (two runs).

| Change, cumulative | Execute | Finalize, in each store | Witness and commit |
|---|---|---|---|
| Before | 265; 249, 258 | 147; 137, 145 | 992; 898, 962 |
| A nonce in an existing page is inserted without recursion | 224 | 120 | 955 |
| Prefetch finalized records and witness buckets; radix sort; copy all subtree roots of a large block | 164 | 118 | 808 |
| Store the tree from level 2 instead of 3 | 167 | 120 | 685 |
| Cache the last nonce page; hash outcomes beside the cursor | 157, 152 | 115, 111 | 664, 651 |
| Prefetch transactions | 155, 163 | 109, 116 | 645, 681 |

- Level 2 had been within noise of level 3. It gains 15% at this block size and 4% at 7,500.
- The page cache does nothing for shuffled nonces. Real lanes deliver them nearly in order, and there it cut the insertion from 3.7% of the
  protocol thread to 1.0%.
- Prefetching transactions gains nothing at 50,000, and 7-17% of each column at 7,500.

## The protocol thread

Execution stays on it, against the plan. At 500,000 a second the thread was 57% busy, and execution and finalization were about a quarter
of that. Waking other threads and being woken took a sixth. Most of the rest was admission and receipts, which shrink with more producers.

| Option | Why not |
|---|---|
| An executor thread | Admission, look-ups and the leader read the state synchronously, so it needs a lock inside a block, and rollback becomes asynchronous. It would free about 27% of the thread at 1,000,000 a second, and is the next step beyond that rate. |
| A log of earlier versions, so that finalizing is free | Saves about 110 ns in each store. But a finalized read then walks one version for each unfinalized block, and each version keeps its own path of a nonce tree, which a sender can make 55 nodes deep. |

Neither was built. The changes instead, whose gains were not measured one by one:

- An update finalizes one large block, not all the blocks of a certificate. A vote so waits for one execution and one finalization, about 15 ms.
- A snapshot's accounts are built and summed on its own thread. That had been over a tenth of the protocol thread during a write.
- Workers wake each other, and the skip check of admission no longer reads the recipient.

## Limits and stalls

- The snapshot interval was a count, 16 million transfers. At 1,000,000 a second all holders would start their first snapshot within 16 s,
  write together, and stay in step. The count now accrues at no more than 200,000 a second. The price is a replay of up to 80 s of any higher load.
- The index's flush before a snapshot blocked its queue, and 500,000 waiting transfers stopped finalization. The flush has its own thread now,
  and a current producer lets the backlog grow to `unproven_transfers_max`.
- The header store synced every 250,000 transfers while it held the lock that finality needs, so one slow `fsync` delayed all receipts.

One second of a run at 150,000 a second once had a p99 of 1.2 s, 40 s after the start. I did not reproduce it. The header sync and the
page faults can each cause such a second, but I have no evidence that either did.

## Result

The same eight producers, 25 s and one run each, with up to 20% of their CPU time stolen by other guests. Each row also has other changes:
packed transactions from the second on, and one witness for each job and twice the provers from the third. Only the last two were audited.

| Version | Offered | Finalized a second | p99, first second | p99 | Busiest protocol thread | Busiest commit thread |
|---|---|---|---|---|---|---|
| Before | 500,000 | 389,000 | 3.2 s | 8.7 s | 86% | 85% |
| `79cded0` | 500,000 | 367,000 | 1.4 s | 10.2 s | 72% | 85% |
| `189f2a7` | 500,000 | 488,000 | 0.83 s | 1.01 s | 72% | 41% |
| `189f2a7` | 700,000 | 598,000 | 1.1 s | 12.6 s | 81% | 47% |

The first two were limited by one producer's link to its prover, so the CPU work alone gained no throughput there.
