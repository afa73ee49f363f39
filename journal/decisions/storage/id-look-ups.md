# Looking up ids once, and in batches

It follows [cheap versions of the id tries](id-trie-versions.md).

## Problem

Sixteen producers of 8 virtual cores finalized about 140,000 of 150,000 random keys a second from 25 million keys on, with under half of their cores busy, and took 8.4 to 9.7 GiB.
A profile of one showed:

| Share of its CPU time | Where |
|---|---|
| 10% | The read-ahead, although nearly all pages were cached |
| 9% | The prefetch of a block's states |
| 5%, partly in those | `IdPageCache::find_page`, which each stage called two or three times for a key. Each stage also loaded all 60 cache lines of the page. |
| 2% | Admission's walks of the trie, on the protocol thread |

The commit phase computed for 42 ms, waited 39 for a core, and 46 for steal time or its workers.

## Roofline

A search of a page needs about 6 of its cache lines, and a change 14 more. With the path, a read has about 25 misses: 2.5 µs one after another, and about 0.3 µs overlapped (calculated).

## Changes

| Change | Why |
|---|---|
| A stage looks up a bucket's storage and page once, and the binary searches of up to 128 keys advance together | It loads only the lines that it needs, and their misses overlap |
| The cache finds a batch of pages under all their locks | A lock or an atomic increment waits for earlier misses, so single look-ups cannot overlap |
| The commit raises reference counts after a task's stores | Likewise |
| The read-ahead only loads pages. It pauses for a second if 8,192 transactions caused fewer than 256 reads. | The block's own prefetch then waits 2 ms at most, on a disk that reads a page in 8 µs (calculated) |
| Admission prefetches the states of 64 transactions at a time | Its checks then hit the processor's cache |
| The caller of a `WorkerPool` polls for the last tasks, for at most 1 ms and no longer than it has worked | Otherwise it gives up its core at each of about 11 barriers of a block |
| Tables of roots and section hashes grow by an eighth instead of doubling | 21 of 824 MiB at 6 million keys |

The harness of the earlier decision ran 10 million wallets, with a flush of all buffers after every 1.5 million keys. Old and new ran side by side on a shared machine, at a load average above 100.
Their state roots were equal. The times are µs of CPU for a key, from 4.5 to 6 million keys.

| Three runs | Before | After |
|---|---|---|
| Read-ahead | 2.57, 1.94, 1.83 | 1.15, 1.08, 1.12 |
| Prefetch | 2.27, 1.65, 1.54 | 0.99, 0.92, 0.96 |
| Commitment | 11.1, 7.9, 7.4 | 7.5, 6.9, 7.2 |
| Execution, unchanged | 1.41, 1.10, 1.08 | 1.13, 1.08, 1.10 |

The first old run was slow in all stages, so the other two show the gain: about 40% of the reads, and 3 to 12% of the commitment. The changes were measured together.

With real threads on 6 shared cores, the commit's wall time for a key was 3.22, 2.79 and 2.62 µs without polling, and 2.85, 2.70 and 2.40 with it, in alternating runs. Polling added 0.05 to 0.09 µs of CPU time.
The pause and admission's prefetch were not measured, and nothing was measured on separate hosts.

## What failed

- Loading fewer lines gained almost nothing by itself. I had guessed that the prefetches delayed the cache's look-ups, but those had four dependent misses of their own.
- Huge pages for the whole heap (`thp:always`) gained 15 to 20% before the batched look-ups, and nothing consistent after them. They would also keep purged memory resident.
- An `IdHashBatch` that a thread keeps between tasks changed nothing in the profile, and failed the test of a commit's memory.

## Memory

Calculated for 45 million keys, half of them from 40 million wallets with a Zipf exponent of 0.9. Only the slack of the tables was reduced.

| Part | GiB |
|---|---|
| 7.8 million wallets with a key, 5.7 million of them with one: 112 bytes or more, a root of 8 and a section hash of 32 | 1.2 to 1.3 |
| Page cache, and the buffers that a snapshot leaves | 0.5 |
| Nodes of the large wallet | 0.1 |
| Keys since the last finished snapshot's height | 0.34 for each minute |
| Replaced nodes and buffers that a running snapshot pins | Up to about 0.5 |

So the ids take 1.8 to 1.9 GiB even with instant snapshots. Less needs a smaller node for a wallet with one key, or such wallets on pages.

## What stands in the way

- The commit's cost still rises with the keys. Its profile is flat, and no function has over 5%.
- A barrier still waits for a worker that loses its core inside a task, and the stages of consecutive blocks do not overlap. Finalization frees nodes on the commit thread's path.
- The read-ahead, the prefetch and the commit each walk a key's path. The executor's overlay is unchanged, at about 0.65 µs a key.
