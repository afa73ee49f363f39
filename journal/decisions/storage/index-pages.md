# The index at a million transfers a second

2027-01-08. This extends the [outcome index](outcome-index.md).

## Problem

A row held consecutive nonces of one chunk, so the busiest wallet was nearly free while clients sent its nonces in runs. They now spread
them over all producers, which makes half of all transfers a row each. The index then took 1.8 µs a transfer, or 1.8 cores at 1,000,000 a second.

## Options

`history_benchmark --index-only --transfers 30000000 --block-size 50000` with jemalloc preloaded. The variants ran at the same time, at a
load average of 75 to 114, or 35 for the single runs. All but the partition include one compaction.

| Design | CPU ns a transfer | Bytes stored |
|---|---|---|
| Before | 1,802, 1,856, 1,785 | 29.0 |
| Radix sorts instead of comparison sorts | 1,620 | 29.0 |
| Also one row for a sender's runs in a page of 256 nonces | 1,441 | 26.0 |
| **Also prefetch the running totals** | 1,281, 1,402, 1,336 | 26.0 |
| The same, keeping only 3 of 16 accounts | 235, 257, 248 | 6.8 |

The last row is a prototype of partitioning with three replicas: a filter in `summarize_block()`, for a partition that has the busiest wallet.
It was too small to be compacted, which would add about 100 ns.

## Decision

Every holder keeps the whole index. Partitioning would save a core at 1,000,000 a second and 0.15 at the peak. But producers were half idle at
the highest rates that I ran, and the index's work is on three background threads, none on the receipt path. A partition would cost:

- A hop to another failure domain for many look-ups, which is 20 ms against a budget of 10.
- Statements that depend on three holders instead of any one, and whose completeness the asking producer cannot check.
- Rebuilding partitions from the block log at each membership change.

It becomes worthwhile when cores or the index's disk space limit a producer.

A page row needs four runs in its batch, so a look-up reads at most 64 of them, after the one seek among single runs. Format 3 only adds
these rows, so an index of format 2 opens as it is.

About two thirds of what remains is inside RocksDB, for the rows of accounts that occur once in a batch. Each further compaction of the
same rows costs about 500 ns a transfer, so a day at 1,000,000 a second would need more cores than a minute does.
