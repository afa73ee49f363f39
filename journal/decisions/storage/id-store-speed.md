# Making keys cheap without changing the commitment

## Problem

The goals are 100,000 random keys a second with a p99 of 500 ms, and 150,000 consecutive or UUIDv7 keys with 350 ms, for ids four times their memory.
A cluster on one machine finalized 41,000 to 43,000 random keys a second. Single BLAKE3 compressions were 15% of a producer's profile, and a quarter of a prover's real work.

## Roofline

For one random key in a wallet of 20 million, on each holder. The budget of a sequential stage is 10 µs.

| Resource | Need | Floor |
|---|---|---|
| Hashes | 94 blocks for a bucket of 90 entries, and about 20 for its unshared path | 0.8 µs at 7 ns a block with AVX-512 (calculated) |
| Reads | 0.96 pages, of 6.5 KB after alignment | 8 µs at the 124,000/s below; also 13 µs of kernel time |
| Writes | 275 bytes | 28 MB/s of 180 |
| Witness | 595 bytes, by one holder | 0.48 Gbit/s for the cluster |

Only the reads are near their limit. Random reads of 3,600 bytes from an uncached file of 1.5 GiB, one run each, at a load average of 30:

| Method | Reads/s | Kernel time for one |
|---|---|---|
| `pread`, 1, 16 and 64 threads | 14,000, 63,000, 87,000 | 31, 25, 26 µs |
| With `POSIX_FADV_RANDOM`, 16 and 64 threads | 67,000, 79,000 | 23, 26 µs |
| `O_DIRECT`, 16 and 64 threads | 63,000, 99,000 | 21, 18 µs |
| `POSIX_FADV_WILLNEED` for 64 pages and then `pread`, 4 and 16 threads | 119,000, 124,000 | 13, 27 µs |

## Options

| Option | Verdict |
|---|---|
| A filter of the stored keys | Not built. It saves the read for execution, but the commitment needs the same page. |
| Inner hashes in the page | Not built. A buffer outdates many of them, and SIMD leaves under 1 µs to save. |
| A bucket whose digest is a hash chain, with a filter | Not built. Only the witness's builder would read, which divides a holder's reads by the number of producers. But the root would depend on the order of writes, and a proof of absence would show a whole bucket. It is the next step if disks stay the limit. |
| Less write amplification | Not needed at 15% of the disk |
| The three changes below | Chosen. No format changes. |

## Each change

CPU time of all threads for one transfer in `ledger_benchmark`, with 1 million accounts and ids in memory. Single runs in this order, at a load average of about 40:

| Commit | Random: execute | Commit | Finalize | Consecutive: execute | Commit | Finalize |
|---|---|---|---|---|---|---|
| Before | 3.2 µs | 11.4 µs | 3.5 µs | 1.3 µs | 4.3 µs | 1.7 µs |
| `f2096781`: SIMD batches, comparisons by words | 3.3 µs | 7.9 µs | 3.6 µs | 1.3 µs | 4.2 µs | 1.7 µs |
| `c1aa310e`: accounts together, flat tables | 1.9 µs | 6.5 µs | 1.1 µs | 0.8 µs | 2.7 µs | 0.6 µs |

The guess was that SIMD alone would help every form. It did nothing for consecutive keys, because a small wallet's one leaf fills no lanes until accounts share a batch.
Three alternating runs later gave 11.6 to 11.9 against 6.3 to 7.0 µs for the commitment of random keys, and 4.4 to 4.5 against 2.7 to 3.2 µs for consecutive ones.

`9b9e2afd` queues the reads. In three alternating runs of `id_store_benchmark --evict`, which include all three commits, that stage fell from 16.7 to 22.2 µs to 9.8 to 12.4 µs.
Execution fell from 6.0 to 7.5 µs to 0.4 to 0.5 µs, mostly because the benchmark now uses a [read set](id-store-faults.md), as the producer already did. The hashes that a
partial trie now keeps were not measured by themselves.

## Clusters

`eed23341` and `556e7114` ran alternately on one cluster, whose history grew from 7 to 21 million keys. [Performance](../../../docs/reference/performance.md#idempotency-keys) has the setting.

| 100,000 random keys/s offered | Finalized/s | p99, ms | Refusals | CPU of the producers, for a transfer | Of the provers |
|---|---|---|---|---|---|
| Before | 41,425, 40,619, 43,016 | 21,103, 21,889, 19,857 | 190,000 to 240,000 | 203 to 241 µs | 60 to 63 µs |
| After | 98,707, 98,623, 98,731 | 398, 382, 380 | 0 | 138 to 143 µs | 45 to 48 µs |

The finalized rate includes the time until the last receipt. What is missed or not shown:

- The operating system cached the pages in those runs. With an empty cache, only 30,000/s were tried, because four holders share the disk. One store alone reads 80,000 to 100,000 pages a second,
  against the 124,000 above, so the goal has no slack on such a disk.
- UUIDv7 at 150,000/s has a p99 of 519 ms. Proving took 195 ms, against 120 ms for consecutive keys. Its cause was not isolated; the machine was about two thirds busy.
- At 130,000 random keys a second, 104,000 finalized. Whether the CPU or `id_page_reads_per_second` refused the rest was not isolated.
- A producer's profile is flat now: no function has 1.5% on one thread. Most of it is cache misses in the trie and the pages.

## Payout files

A million rows with consecutive ids took 7.75 s, or 129,000 rows/s, in one run on the idle machine with 1 µs of proving; `bench` reached 194,000/s there. No older commit ran beside it, so this shows no gain.
A profile before the changes, on a loaded machine, had 1 s of parsing, 2 s of look-ups, 0.5 s of writing results and 7 s of sending, one after another. No thread was over half busy while it sent, so the
likely limit is the 98,304 rows in flight divided by the latency. The look-ups are verified on the client's one network thread. Neither was changed.

## Execution by nonce

Not fixed. In six runs of unchanged nonce code it took 133 to 187 ns, so the regression of about 35 ns is within this machine's noise. `apply_transaction` has about twice the samples of
`evaluate_transaction`, and the larger `Transaction` remains the unconfirmed suspect.
