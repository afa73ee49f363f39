# What snapshots cost, and how often to write them

**Problem.** At 150,000 random keys a second and 40 million wallets, a killed producer's snapshot was 27 million transfers old, and producers grew to 12 GiB.

## The budget

With a replay of 450,000 transfers a second and a load of 5 s (calculated):

| Target | Oldest snapshot that meets it |
|---|---|
| A killed producer serves in 30 s, while the load continues | (25 s x 300,000) - 750,000 = 6.7 million transfers, or 45 s |
| Receipts resume 10 s after a power loss, with 2 s for the view | 1.4 million transfers, or 9 s, for the median holder |

A snapshot's age reaches one cycle plus one write. With 20 million keys it has 2.9 GB, and writing took 9 to 14 s of CPU. A pause of 4 ms after each of about 3,500 chunks added 14 s, and the
pause after a snapshot is three times its duration, up to 80 s. So the age reached up to 136 s, or 20 million transfers, **whatever the interval was** (calculated). My first guess had been the interval.

## Changes

| Change | Effect |
|---|---|
| Chunks start every 2.5 ms, instead of 4 ms after the previous one | A write takes its CPU time. The old pause returns once the block log is behind. |
| A new id entry weighs 3 transfers more | At most 4 million random keys in an interval, instead of 16 million and more |
| Buckets of one or two entries get no page | Their node holds them, so a page added 48 bytes of memory, and a read. They also used up `id_buffer_mib`, which forced out the large wallets' buffers. |
| Ids are decoded, hashed and verified in parallel and with SIMD; the sections too | See the measurements |
| The accounts' memory is faulted in on all cores first | Clearing new pages was 26% of a load's CPU, on two threads |

## Measurements

`snapshot_benchmark --directory DIRECTORY write --wallets 40000000 --keys 20000000`, and then `load`, alternately, on four cores of a shared machine with a load average of 30 to 85.
The files were in memory. The new runs include the new id nodes and state tree.

| Seconds | Before | After |
|---|---|---|
| Load | 11.0, 7.6, 7.6 | 3.6, 3.9, 3.5 |
| Of that, the ids | 2.8, 2.5, 2.6 | 0.7, 0.8, 0.7 |
| CPU of a load | 21.6, 17.6, 16.4 | 11.3, 12.2, 11.0 |
| The ids with `--verify-pages` | 4.7, 4.3, 4.7, 4.5 | 1.4, 1.4, 1.2, 1.1 |
| The accounts, with only the keys faulted in first, in earlier runs | 9.2, 7.1, 9.0 | 6.1, 6.2, 4.3 |
| Write, without any pause | 14.3, 9.0 | 7.5 |

A load is within 1.3 times its CPU divided by the cores. Reading 2.9 GB from a cold disk was not measured, and may take longer than that.

With 4 producers on three cores, 1.5 million wallets and 15,000 random keys a second, a killed producer served after 4.2 s, against 17.6 s in version 0.3.0. These are single runs, and include the grouped replay.

By calculation, a write now takes 9 to 11 s at 400 MB/s and a cycle 36 to 44 s, so the oldest snapshot has 7 to 8 million transfers, and the mean one about 4.5 million.
Snapshots then take about 90 MB/s of the disk, instead of 30. Their effect on the p99 was not measured.
On 16 hosts a cycle took 55 to 100 s instead: see [catching up under load](catch-up-under-load.md).

## What still stands in the way

- **The 10 s after a power loss are missed:** 4 s of load, 10 s of replay and the view give about 16 s (calculated). A median age of 9 s needs a snapshot every 10 s, or over 300 MB/s.
  Only incremental snapshots avoid that. Keys and salts are 40 of an account's 64 bytes and rarely change, but sharing them between the two retained snapshots makes one bad sector destroy both.
  A file of the changed accounts and buckets would have about 700 MB after 5 million keys, because the large wallet's buckets all change. Neither was built.
- **Memory does not level off while new wallets use keys.** Each keeps a node of 112 to 160 bytes, which no page replaces. A bound needs a paged table of the tries' roots.
- **A download does not overlap with the load.** That would keep two states in memory, or stop the replay for a source that may never finish.
- **Holders are staggered only by their first snapshot and a random part.** Each writes for a quarter of the time, so about four of sixteen write at once.
- **The tail's limit does not use the weight.** Its one number also bounds the transfers that slow provers need in flight, which the weight would cut to a quarter. It needs a second limit, for memory.
