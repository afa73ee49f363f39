# Cheap versions of the id tries

## Problem

Sixteen producers with 40 million wallets finalized 108,000 of 150,000 random keys a second, and grew from 6 to 12 GiB. A model tester measured 12 µs and 12 kB of
allocations on the commit threads for one key. It copied its bucket three times and hashed all of it, and the view kept a vector of versions for each account on one thread.
Half of all keys are one wallet's, and most other wallets get one or two. The commitment and all formats had to stay.

## Roofline

For one key in a wallet of 20 million, in a block that has 3,750 of them. Calculated.

| Resource | Need | Floor |
|---|---|---|
| Hashes | A leaf of 4 blocks, and 11 unshared branches of 2 | 0.2 µs with AVX-512 |
| Memory | 7 unshared branches with their siblings, a bucket, and the same again to free them: about 35 cache misses | 4 µs one after another, 0.4 µs overlapped |
| Page | 3.6 kB from the operating system's cache | About 1 µs, in the prefetch threads |

So cache misses matter most, and hashes least.

## Options

| Option | Verdict |
|---|---|
| Nodes down to 16 entries | Not built. The tester's trial saved 8% of the CPU time. It would keep 19 bytes of nodes for each key for ever (calculated), and snapshots define buckets of 128. |
| A shared base, a small delta and the hashes of segments in each bucket | Chosen. A version copies about 450 bytes and hashes about 22 entries. Every third to seventh one copies the base. |
| Paths that descend together, and a breadth-first release | Chosen. The misses of a task's keys overlap. |
| A view that is sharded by account | Not built. With one version for a block, the serial work is a radix sort and one prefetched look-up for each account. |
| One version for all pending heights | Built, and failed. After one rewind, each finalization split a version and hashed the whole tail again, for ever: 14.5 µs instead of 5.1. Only a replay now asks for it. |
| Intrusive counts, a delta in the bucket's allocation and a sparse table of roots | Chosen. A wallet with one key has one allocation of 112 bytes, and an account without keys takes under a byte instead of 16. |
| A mutex for each bucket, or 64 shared ones | Replaced by a spin lock in a byte of padding. Only a flush changes a bucket, by swapping its base. |

## Each change

A harness outside the repository drove the executor and the committer with that traffic, in blocks of 7,500, with witnesses for a sixteenth. It runs a pool's tasks one after another, and computes
the critical path on 8 threads from their CPU times. Single runs on a shared machine at a load average of 30 to 80; the counts are exact. Old and new gave equal state roots.

| For one transfer, with 10 million wallets and 4.5 million keys in memory | Before | New nodes and view |
|---|---|---|
| CPU time of commitment and finalization, with the state tree | 9.4 µs | 5.6 µs |
| Of that, serial | 1.6 µs | 0.84 µs |
| Critical path | 3.5 µs | 1.9 µs |
| Compressions | 95 | 54 |
| Allocated bytes | 11,700 | 4,200 |

The second column also has a change of the state tree, which saved about 0.25 µs of the critical path. The parts of the new nodes were not measured by themselves.

An idle 32-core machine then ran that commit and its parent alternately, with `bench/key_benchmark.py --keys random --rate 250000 --seconds 16 --producers 4 --provers 4 --validators 8 --wallets 10000000
--set proof_profile.transfer_cpu_us=1`. All audits passed. The third run of the new commit waited 17 s for its virtual cores, the others at most 4 s.

| | Finalized/s | p50, ms | CPU of four producers for a transfer, µs |
|---|---|---|---|
| Before | 121,704, 129,262, 121,637 | 3,015, 1,348, 946 | 105, 100, 102 |
| After | 185,030, 178,702, 138,464 | 770, 768, 1,188 | 82, 64, 89 |

With pages, a profile of a real producer showed about 1 µs for a key in the page cache's node-based map, and as much in searches of uncached lines. The map is now flat, and a cached page is prefetched
with its bucket. That change was not measured by itself. With it, the harness ran 40 million wallets with read sets, the default buffer and cache, and a flush after every 5.6 million keys. The machine's load average rose from 60 to 100 meanwhile.

| Keys, millions | 5.6 | 11.3 | 22.5 | 33.8 | 39.4 | 45 |
|---|---|---|---|---|---|---|
| Commitment and finalization, µs | 5.5 | 6.7 | 8.6 | 8.4 | 9.0 | 11.7 |
| Their critical path, µs | 1.8 | 2.0 | 2.4 | 2.4 | 2.5 | 3.3 |
| Prefetch, µs | 0.7 | 1.1 | 2.3 | 3.2 | 3.5 | 4.7 |
| Execution, µs | 1.0 | 0.9 | 0.9 | 0.9 | 0.9 | 1.1 |
| Compressions | 54 | 58 | 60 | 64 | 63 | 63 |
| Heap before the flush, from 172 MiB at first | 788 | 1,242 | 1,948 | 2,211 | 2,337 | 2,513 |

The last column's times all rose by a third with equal counts, so that is probably the load. The heap includes the cache and the sections' hashes, but no pinned snapshot.

An executor's overlay with its entries behind pointers was built and dropped. The guess was that its table misses the cache. In three alternating runs, execution took 0.94 to 0.98 µs with it, and 0.85 to 0.93 without.

## What stands in the way

- The commit threads need about 8 µs for a key with pages, against an estimated floor of 3. In memory, a profile is flat: hashing has about a tenth.
- Once the pages exceed the cache, each key of a large wallet reads one, and `id_page_reads_per_second` admits 150,000 of them.
- Admission walks the trie about three times for each key on the protocol thread, without prefetching. That took about 5 µs for an admitted key on a loaded machine.

## Costs

- A large bucket that has changed keeps its segments until the process ends: about 5 bytes of memory for a key instead of 3.
- Undoing a part of a version hashes its other part again, for all accounts. Before, it did so only for the affected ones.
- A page does not shrink a bucket of one or two entries, so memory grows with the wallets that have a key.
