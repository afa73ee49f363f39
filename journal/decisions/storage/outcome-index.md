# Outcome index

> Later: The index now also has [accounts](account-history.md) and [pages](index-pages.md), and is [backfilled](recovery.md#history) from peers' results.

## Problem

Every producer must find the block that consumed any `(sender, nonce)`, forever. That is 150,000 new outcomes a second
now and 520,000 later, for well under a core. RocksDB had been measured at 151,000 sorted inserts a second per core, so
a row for each outcome would take one core now and three and a half later.

## Runs

A row is a run of consecutive nonces of one sender in one block, keyed by its last nonce. Runs never overlap, so one
seek answers a look-up, and a cancelled range of any size is one row. This removes the busiest sender, which is half of
the traffic. It does little for the other half, whose senders seldom repeat within a block. All designs below store
runs.

## Designs

`outcome_index_benchmark` (in commit 9f88503, before [account history](account-history.md)):
100 million outcomes in blocks of 7,500, added as fast as possible, a new seed each run, and
about 53,000 checked look-ups. Three runs each, several at a time, on a 32-core AMD EPYC virtual machine with other
load. Files were in the page cache.

| Design | CPU per outcome, ns | Cores at 520,000/s | Add a block, p99 ms | Look-up, p99 ms | Bytes written per outcome | MiB |
|---|---|---|---|---|---|---|
| Sorted `WriteBatch` per block, leveled compaction | 3,256, 3,441, 3,485 | 1.8 | 26-39 | 0.07-0.09 | 20 | 99 |
| The same, universal compaction | 2,566, 2,933, 3,097 | 1.5 | 25-40 | 0.2-0.3 | 10 | 95 |
| Buffer, sort and ingest, leveled | 695, 768, 762 | 0.39 | 0.6-0.8 | 1.0-1.1 | 13 | 243 |
| Buffer, sort and ingest, universal (chosen) | 475, 520, 484 | 0.26 | 0.5-0.6 | 0.9 | 10 | 244 |

The first two are `--design write-batch-leveled` and `write-batch-universal`; they use no write-ahead log and store no
block results. The third is `outcome_database.cpp` with leveled compaction, dynamic level sizes and a trigger of 4.

- Ingestion alone saves about 2,400 ns an outcome, nearly all of it inserts into the memtable.
- Universal compaction alone saves about 250 ns with ingestion, and 530 without. Every batch covers the whole key range,
  so leveled compaction rewrites a level again and again, and rows are never replaced, so that reclaims nothing.
- The price is slower look-ups: a binary search in each buffered block, then a seek in each of about 20 sorted runs.
  Look-ups by nonce are the retry path, so I took the CPU.

Ingestion also made recovery trivial. The indexed height is a row of the same SST file as the batch, so no state exists
in which a block is half applied.

With `--paced`, which adds 20 blocks a second, one run each:

| Rate | CPU per outcome, ns | Add a block, p99 and worst, ms | Look-up, p99 ms |
|---|---|---|---|
| 150,000/s | 618 | 0.9, 8.3 | 0.5 |
| 520,000/s | 606 | 3.4, 5.7 | 0.2 |

## What went wrong

- The worst look-up of a run took 75-96 ms. I first suspected the freeing of a retired buffer, then RocksDB deleting
  compacted files in the thread that drops the last reference, which can be a look-up's iterator. With
  `avoid_unnecessary_blocking_io`, the worst of four runs was 15 ms (47 ms with 1 billion outcomes, below).
- RocksDB's write stalls do not hold back ingestion, so the index waits by itself when too many tables are uncompacted.
  My limit of 48 was below what three concurrent compactions of 20 tables hold. With 1 billion outcomes at 2.7 million/s,
  one block then waited 26 s. With a limit of 80, the worst wait in the same test was 195 ms, at 3.3 million/s. That run
  took 803 ns an outcome and 377 MiB; look-ups had a p50 of 0.43 ms and a p99 of 7.4 ms at a load average of about 50.

## Not measured, and limits

- Look-ups from a cold disk, which cost up to one or two reads for each sorted run. A prefix Bloom filter on the sender
  would skip most runs for rare senders, at some CPU cost.
- The index grows by 65 GB a day at peak, and a compaction needs free space equal to its input.
- A corrupt index is rebuilt from the genesis. Once blocks are pruned, it will have to be copied from a peer instead.
