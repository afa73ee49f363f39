# The id store: a trie with buffered pages

> Later: [faster hashing and reads](id-store-speed.md), and [failing pages and limits](id-store-faults.md).

## Problem

Payment ids are kept for ever, and are under the state root. A holder needs them beyond its memory, after a crash, across rollbacks, and with
proofs of absence. Random keys are the hard case, because each touches another page. The goal is 100,000 of them a second, with ids that are four times
their memory, on a disk that serves about 150,000 reads a second and has 180 MB/s to spare. Rewriting a 4 KiB page for each key takes 400 MB/s (calculated).

All measurements are single runs on a shared 32-core virtual machine at a load average of 20 to 100. Bytes and reads do not depend on the load; times do.

## The commitment

| | Trie of each account (chosen) | Append-only log |
|---|---|---|
| Reads for a new key | 0.97 | 2: the preceding entry, which proves absence, and the hashes of its subtree |
| Bytes written for a key | 222 with a buffer of 128 MiB, 492 with 48 MiB | 288, without compaction |
| Disk for 30 million keys | 1,190 to 1,369 MiB | 4,257 MiB, without replaced entries |
| Peak memory | 588 MiB and 364 MiB | 280 MiB, with an index of 8 bytes a key |
| Witness bytes in a block of 5,000 | 620 | 671 |
| One thread's time for commitment and witness | 50 µs | 5.2 µs |
| Reads for UUIDv7 and consecutive keys | 0.00 | Not built |

The log was a throwaway prototype of 40 lines: 80-byte entries linked by the next key, subtrees of 2,048 entries with a bitmap of the live ones, and an
insertion that appends the new entry and its predecessor. It had no rollback, compaction or recovery.

The log is ten times cheaper in CPU time. It lost for these reasons:

- A holder that builds a witness needs two reads a key, and 200,000 a second exceed the disk.
- Its root depends on the order of all writes, so the rules would have to include compaction, and the layout could never change. The trie's root depends only on the entries.
- It is one structure for all accounts, so a proof of absence shows another wallet's entry.
- Its index stays in memory at 8 bytes a key, whatever the key's form. With UUIDv7 keys the trie held 1,223 MiB of ids in 189 MiB.

The commitment was fixed on those arguments before the prototype ran, and the measurements did not change it. The CPU time is a property of the store, not of the commitment.

## Write amplification

The guess was that a buffer bounded by memory, and not by time, gives an amplification near store size / buffer size. It is better than that, because a flush
selects the buckets with the most buffered entries. `id_store_benchmark --initial-count 6000000 --count 2000000 --flush-interval 200000`, about 270 MiB of entries:

| `--buffer-mib` | Store / buffer | Page bytes for a key | Amplification | Snapshot bytes for a key |
|---|---|---|---|---|
| 0 | | 1,344 | 34 | 30 |
| 8 | 34 | 436 | 11 | 70 |
| 32 | 8 | 211 | 5.3 | 153 |
| 128 | 2 | 59 | 1.5 | 570 |

With 30 million keys and 48 MiB, a ratio of 21, it is 8.7. That run's files were 3.8 times its peak memory, and 100,000 keys a second would write 49 MB/s.
The run with 128 MiB measured only 2 million keys, and had not reached a steady state.

Each snapshot contains the buffer. That bounds the replay after a crash, but the last column grows with it, so the derived snapshot interval counts the buckets' size.

| Option | Verdict |
|---|---|
| Replay the whole buffer from blocks | Not built. A buffer of 16 GiB is 400 million transactions. |
| Delta pages on disk, or RocksDB | Not built. Hashing a bucket needs all its entries, so each level adds a read, and the disk has 1.5 for each key. |
| Pages that are overwritten, with a free list | Not built. Immutable files need no log of their own, a backup can link them, and a transfer survives pruning. |
| All ids in each snapshot file | Not built. Each snapshot would rewrite the store. |

## CPU time

The goal is missed. A bucket of up to 128 entries keeps only its root hash, so a new key hashes all of it, once for the root and once for a witness.
Hashing single blocks was 37% of a profile. Sharing a block's subtrees among 8 threads lowered commitment from 24.9 to 13.5 µs, and witnesses from 25.2 to
14.2 µs, on the loaded machine. Prefetching from the disk took 20 to 22 µs a key with 16 threads, and execution 7 to 8 µs. So the store carries about 30,000 random keys a second.

Five producers on that machine, with 2.8 million random keys stored, carried 20,000 a second with a p99 of 261 ms. At a load average of 50 they fell to 15,300.

Not tried: hashing many buckets together with SIMD, for which the preimages are already whole 64-byte blocks; storing inner hashes in the page; and a deeper read queue.

## Failed pages

| Option | Verdict |
|---|---|
| Fetch the page from a peer | Not built. A page is found bad when a block changes its bucket, and by then the peer has another version, which the old hash cannot verify. |
| Pin the pages of the tail in memory | Not built. A backlog of a million random keys would take 4 GB. A page that fails after its prefetch stops the node instead. |
| Stop the process | Not enough. A start reads no page, so a retried payment would stop it again. |
| Replace the state in the process | Chosen. It reuses snapshot sync, at the cost of a download for one page. |

The first version replaced the state inside the producer's update, which then executed a block on the empty state. The simulator and a cluster test both showed that.

Pinning the ids in a job of its own changed the simulator's schedules, and replay then overtook a download that a test expects. One job now returns the tree root and the ids.
