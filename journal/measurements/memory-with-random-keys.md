# What grows in a producer's memory with random keys

2027-01-10.

## Question

In [an hour's soak](limits-on-many-hosts.md#an-hours-soak) a producer grew by about 30 bytes for each key, where the id tries should take 3 to 5. Is the rest a leak, the allocator, or caches that were still filling?

## Method

Three producers, a prover and four validators at `3f9ea17e` shared three cores and a tmpfs, under `proofledger bench --idempotency-keys random`. With `MALLOC_CONF=prof:true,lg_prof_sample:17,lg_prof_interval:32`,
jemalloc sampled the live allocations, and `jeprof --collapsed` attributed those of one producer. Each ran once, with `snapshot_interval_transactions = 200000`. The client verified the receipts; neither chain was audited.

- **Small:** 10,000 wallets, `id_buffer_mib = 4`, `id_cache_mib = 16`, and 11,000 keys a second for 640 s. It isolates the cost of a key.
- **An eighth of the soak:** 500,000 wallets, and 32 MiB for both settings, so 4.5 million keys stand for the hour. It finalized 13,000 of 20,000 a second, and I stopped it when the disk was nearly full. Its resends filled the index's cache.

## Result

| MiB, at millions of keys | Small: 1.5 | 4.3 | 7.0 | An eighth: 3.9 | 7.0 | Limit |
|---|---|---|---|---|---|---|
| Buckets, branches and page locations | 11 | 28 | 38 | 68 | 101 | **None** |
| Buffers of ids | 4 | 3 | 1 | 36 | 30 | `id_buffer_mib` after each snapshot |
| Cached pages of ids | 16 | 16 | 17 | 34 | 34 | `id_cache_mib` |
| The outcome index's block cache | 1 | 11 | 47 | 94 | 132 | 128 |
| Hashes of verified transactions | 64 | 64 | 64 | 64 | 64 | 64 |
| All other live allocations | 20 | 35 | 31 | 86 | 56 | No trend |
| Resident, but not in the profile | 86 | 105 | 124 | 189 | 274 | See below |
| Anonymous resident memory | 202 | 262 | 322 | 571 | 691 | |

**The profiles show no leak.** Only the first row grows without a limit: by 5.2 bytes for each key in the small run. In the other it grew by 11, because a wallet's first key takes about 130 bytes, and first keys were still frequent.

The resident memory of the small run grew by 23 bytes for each key, much like the soak's. Of those, 9 were the index's cache, which compactions fill even without look-ups, and 7 were not in the profile.
That part has the allocator's free pages, its partly used ones, the stacks and the profiler itself; I did not measure them apart. `HeapReserve` returns free pages only once they exceed its reserve by 512 MiB, which neither run reached.

## Where it stops

Calculated for the soak's 4 million wallets and default settings:

| Part | Fills up to, MiB |
|---|---|
| Buffers and cached pages of ids | 512 |
| The index's cache and the verified hashes | 192 |
| Wallets that have a key | 500 |
| Free pages beyond the reserve | 512 |

These 1.7 GiB cover the soak's growth of 1.0 GiB after its first ten minutes. Once they are full, about 5 bytes for each key remain, or 30 MiB in ten minutes at 10,000 a second; the soak had slowed to 91.
**So memory never levels off completely,** and no run has lasted until only that slope was left. Ending it would take tries whose lower nodes are on disk, which changes the snapshots' format.
