# Block log

> Later: Old headers are now [repaired](recovery.md#headers), and blocks are [packed](../ordering/data-path.md).

## Problem

A holder attests to a block only after it is on disk, so the log's answer to "what do I have?" is a safety input. At
peak it takes 20 blocks of 1.1 MB a second, 2 TB a day, for years. Heights mostly ascend, but forks and repairs arrive
for old ones. Users choose most of the bytes. The layout and framing options below were compared on paper; only the
chosen ones were built.

## Finding a block

| Option | Cost after a year at peak (630 million blocks) | |
|---|---|---|
| Segments by size in arrival order, all offsets in memory | 48 bytes a block: 30 GB | Rejected |
| The same with an index file for each segment, and each segment's height range in memory | 2.6 million segments of 256 MiB to read at a start, or a manifest. One repair of an old height stretches a segment's range over everything, so look-ups probe many segments. | Rejected |
| Offsets in RocksDB | A second commit to keep consistent, and the simulator could not run the log | Rejected |
| Segments by height range | None: the path follows from the height | Chosen |

With segments by height, a repair lands next to the copy that it supersedes, retention is the removal of files, and a
scrubber can work segment by segment. The header store uses the same directory and cache code. The costs: a commit that
spans a boundary syncs twice (once in 1,024 heights), the number of heights in a segment is fixed when the store is
created, and file sizes follow the load, from 4 MiB to 1.1 GB at peak.

## Resuming after corruption

When a length field is damaged, a scan must find the next record inside bytes that users chose.

| Option | Weakness |
|---|---|
| Search for a marker followed by a valid checksum | XXH3 is not keyed. A user can put a valid record into transactions, and it would supersede a real block. |
| The same with a secret salt in the file header | The header becomes a single point of failure, and opening needs a random source |
| LevelDB's fragments in 32 KB blocks (its `doc/log_format.md`) | Sound, but after a bad length the next known boundary is the next block, so small records in between are lost |
| A tag byte every 128 bytes that payload never occupies | 0.8% of space, 64 bytes of padding a record on average, and one copy |

I chose the tags. A flipped bit then loses exactly its own record, which a test checks for every byte. Checksums are
seeded with the file's identity and the record's offset. That also settles a corrupt file header: it can be written
again without a guess, because records of another chain or version would not verify under it.

## Readable is not durable

A process that dies between write and sync leaves blocks that the next process can read. My first plan was to sync at
open. That is not enough after a failed sync: Linux does not write those pages again, and the next sync succeeds (Craig
Ringer, "Lost async page write (Linux) and fsync() errors", EDB knowledge base). A failed sync is fatal here, so a
restart on the same page cache is exactly what follows one.

- Rewriting the tail in place would risk tearing blocks that had been confirmed.
- Appending everything that the offset file lacks could copy 1.1 GB if that file is lost.
- Chosen: each record carries the file's size at the previous commit, which proves all before it durable. Recovery
  appends only the last commit again. A clean restart copies nothing.

The header store only syncs at open. Its data can be fetched again, but a hole left by a failed sync can surface as a
corrupt old header, and nothing repairs those yet.

Commits are padded to 4 KiB so that no later write shares a page with a confirmed block: 40 KB/s at peak on average.

## Snapshots beside the log

`storage_benchmark` appends 20 blocks a second while a 2.26 GB snapshot is written. Alternating runs on a 32-core AMD
EPYC virtual machine with other load; the second row has `unsynced_size_max` raised beyond the file's size.

| Snapshot syncs | Block append p99, ms | Worst, ms | Snapshot, s |
|---|---|---|---|
| Every 8 MiB | 11, 19, 11 | 12, 21, 14 | 3.4, 3.8, 3.3 |
| Once, at the end | 75, 213, 96 | 129, 227, 121 | 4.2, 3.1, 2.3 |
| No snapshot running | 12, 20, 14 | 25, 42, 39 | |

## Do the tests notice?

Each of these was removed in turn, and a test failed each time: the block file's sync, the directory sync, the second
append of the last commit, the check of offsets against the file's size, the sync after truncating the offset file, the
header store's sync before a new segment and at open, and the directory sync before snapshots are pruned.
