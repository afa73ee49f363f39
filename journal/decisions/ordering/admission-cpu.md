# The producer's CPU time at 600,000 transfers a second

2027-01-10. It continues [the ceiling of one machine](../../measurements/one-machine-ceiling.md).

## Problem and roofline

One machine of 32 cores has 53 µs for each transfer at 600,000 a second, and took 75 with AVX2. Sixteen producers of 8 cores were 65 to 75% busy at that rate, so two slow hosts
were enough to start a backlog.

| µs a transfer, on one machine with AVX2 | Measured | Floor, calculated | What the floor consists of |
|---|---|---|---|
| Signatures at ingress | 11.8 | 8.1 | The [benchmark](../ledger/batch-verification.md) of a list of 512 |
| Provers | 23 | 11 | The same signatures, 1 µs of the profile, and two passes over 18 hashes |
| Load generator | 12 | 7 | One and a half multiplications of the base point, and a receipt |
| Four commit threads | 8.3 | 2.4 | [590 ns](producer-cpu.md) each |
| Four protocol and execution threads | 8.0 | 1.2 | Execution four times, and admission once |
| Four indexes, before their first compaction | 4 | 1.4 | Two sorts and one write of each row |
| Network, batch checks, block logs, scrubbing, votes | 7 | 2 | |
| Total | 75 | 33 | |

So 600,000 a second need every part within 1.6 times its floor.

## What the profiles showed

`perf` with four producers, on a machine that other programs also loaded.

- Admission and receipts were 55% of the protocol thread, and execution 4%. The time went to cache misses: the sender's key in both state checks, and a slot of 144 bytes in the
  table of subscriptions. `std::deque` also allocated once for each queued transaction.
- Scrubbing decoded and hashed one old transaction for each new one, freed the blocks on the protocol thread, and left them in the page cache.
- On 16 producers, verification took 21 µs a signature. A list had only one client's transactions, and started as soon as a thread was free, so it had about 8.
- The index takes 2.0 µs: 0.23 to summarize a block, 0.87 to sort and write a table, and 0.94 for the first compaction. All producers start that after the same 25 million transfers, and it takes a core for 25 s.

## Changes

Three alternating runs of 30 s with 450,000 a second offered, on 32 AMD EPYC cores with AVX2, not audited. The first two changes ran together, and their threads differ.

| Change | Thread | Before, µs a transfer on one producer | After |
|---|---|---|---|
| Scrubbing hashes 100,000 transactions a second, and checks only the checksums of the others | `history` | 0.31, 0.32, 0.40 | 0.11, 0.11, 0.12 |
| Prefetched keys and cache slots; subscriptions behind pointers; blocks of 16 in the queue; one clock read for each list | Protocol | 1.68, 1.71, 1.78 | 1.50, 1.55, and 1.75 in a run that collapsed |
| Both | Finalized a second | 377,000, 380,000, 390,000 | 398,000, 399,000, and 338,000 in that run |

Clients now also share lists, and a producer with over 16,000 signatures a second collects them for 3 ms. These are audited runs of 10 s on the same type of machine, at 150,000 a second.
Each of the four producers so had the rate of one of 16 at 600,000, but only one client.

| Commit | Verification, µs a signature | Its mean latency, ms | p99 to a receipt, ms |
|---|---|---|---|
| `d6698729` | 14.4, 14.6, 15.2 | 1.4 to 1.5 | 209, 202, 198 |
| `e3a0767d` | 12.0, 12.3, 11.9 | 4.1 to 4.3 | 234, 214, 217 |

So an idle machine pays about 15 ms of its p99, more than the 5 ms that I expected. Sixteen producers at 150,000 a second stay below the threshold.

**The cost of scrubbing by checksum:** a record that was damaged in memory before its checksum was computed is found only by the hashed share of a pass, a start, a custody check or a reader.
Up to 100,000 transactions a second of scrubbing, which is an idle chain's, nothing changes.

## The collapse

I expected compactions or snapshots, because two earlier runs had degraded after 35 s. But 16 producers held 600,000 a second through both, and another run collapsed at second 12, before either.
One of my six runs on one machine collapsed too. Each time the commit threads took more CPU for fewer transfers, and a first witness took over 200 ms.

At equal load, one producer's commit threads took 48 s and another's 86, where 26 would be normal. So most of the excess belongs to leases, and not to the blocks. The lease window followed the provers'
capacity, 1.9 million transfers, and a repeated lease made its lessee move the state tree back over up to 1.2 million and forward again, which made it late in turn. The busiest wallet's 11,500 nonce
leaves can explain the common part. That is a reading of counters; no profile caught a collapse.

## Not built

| Option | Why |
|---|---|
| Admission on other threads | The protocol thread was 60% busy while the machine was 88% busy. Moving work removes none. |
| Sorted runs of packed pages, merged by our own code | The largest saving left. Debian's RocksDB has its assertions on, and takes about 1.3 µs a transfer for its 1.3 rows, spread over dozens of functions. Pages of 250 rows would need about 0.2. It replaces the compactions, their fault tests and the stored format. |
| One row for a group of accounts | No compaction is needed, but the statement of a dormant account then reads a row of every table ever written. |
| Postponing compactions during a peak | It only moves the work past the end of a benchmark. |
| Other options of RocksDB | The key-order check and the filter are 6% of a compaction, and LZ4 is 8%. |
