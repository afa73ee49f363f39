# What snapshots cost, and how often to write them

**Problem.** At 150,000 random keys a second and 40 million wallets, a killed producer's snapshot was 27 million transfers old, and producers grew to 12 GiB.

## The budget

With a replay of 450,000 transfers a second and a load of 5 s (calculated):

| Target | Oldest snapshot that meets it |
|---|---|
| A killed producer serves in 30 s, while the load continues | (25 s x 300,000) - 750,000 = 6.7 million transfers, or 45 s |
| Receipts resume 10 s after a power loss, with 2 s for the view | 1.4 million transfers, or 9 s, for the median holder |

A snapshot's age reaches one cycle plus one write. With 20 million keys it has 2.9 GB, and writing took 14 s of CPU. A pause of 4 ms after each of about 3,500 chunks doubled that, and the
pause after a snapshot is three times its duration, up to 80 s. So the age reached 136 s, or 20 million transfers, **whatever the interval was**. My first guess had been the interval.

## Changes

| Change | Effect |
|---|---|
| Chunks start every 2.5 ms, instead of 4 ms after the previous one | A write takes its CPU time. The old pause returns once the block log is behind. |
| A new id entry weighs 3 transfers more | At most 4 million random keys in an interval, instead of 16 million and more |
| Buckets of one or two entries get no page | Their node holds them, so a page added 48 bytes of memory, and a read. They also used up `id_buffer_mib`, which forced out the large wallets' buffers. |
| Ids are decoded, hashed and verified in parallel and with SIMD; the sections too | See the measurements |
