# Bytes between producers and on their disks

> Later: [Admission](admission.md) addresses the collapse under overload. [Pacing](admission-pacing.md) extends that to saturated links.

Decided 2027-01-08.

## Problem and roofline

At `f0f3f5e`, 16 producers held 520,000 transfers a second and collapsed at 750,000, with half of their CPUs idle. Every holder receives,
stores and hashes every transfer. Calculated for one of 16 producers at 1,000,000 a second:

| Resource | Limit | At 145 bytes a transfer | Packed, at 105 |
|---|---|---|---|
| Batches, both directions | 180 to 300 MB/s for all traffic | 272 MB/s | 197 MB/s |
| Witnesses at their size of then, and clients | Part of the same limit; 90 MB/s on one stream | 75 MB/s | 75 MB/s |
| Block log | Assumed: 160 to 270 MB/s. Measured below: about 1 GB/s. | 147 MB/s | 105 MB/s |

Signatures alone take 120 MB/s. Packing moves the network from above its limit to near it, and not further.

Cluster runs had 8 producers of 8 cores in four sites 20 ms apart, 4 provers at 10 µs a transfer, 64 validators, and 15 s of load.
They are single runs on shared hosts, not three alternations. Runs marked * were not audited. An audit started 3 s after each node's sampling,
so for a run with a backlog it covers only the blocks that were final by then.

## Encoding

`MALLOC_CONF=dirty_decay_ms:-1 data_path_benchmark`, in bytes a transfer, with batches of 312:

| Traffic | In a batch | In the block log |
|---|---|---|
| Any, unpacked | 145.4, calculated | 146.6 |
| Half from one wallet; no references, amounts up to 100 | 89.5 | 91.2 |
| The load generator, measured on the cluster | | 104.5 to 105.8 |
| Half from one wallet; random references, amounts up to 10^9, differing expiry heights | 111.7 | 113.6 |
| The same without a busy wallet | 130.1 | 131.2 |

I first reported 90 bytes for the load generator, on the wrong belief that its references are zero. They are a run id and a counter.
Encoding references as differences would gain about 14 bytes on it, and nothing on random ones, so I left that out.

| Not built | Calculated gain | Reason |
|---|---|---|
| Omit every key that equals the account's | 16 bytes | A cache miss on the protocol thread for each transfer, or 1.3 GB for a copy of the keys. A rotation needs a second round trip, and block files would depend on the state. |
| A cache of keys for each link | About 7 bytes | Batches could no longer be encoded once for all links, nor dropped |
| A general compressor | | Signatures, distinct keys and random references are 96 of the 112 bytes |
| Half-aggregated signatures | 32 bytes | Lossy: a transaction's hash covers its signature |

Packing costs little CPU. Three runs at a load average of about 40, in ns a transfer: writing a record rose from 10-11 to 26-27, and
reading and checking one, which a replay does, from 171-199 to 203-217. That is 0.1 ms before the attestation of a block at peak load, and
0.5 s of CPU for a replay of 16 million transfers, which reads 28% fewer bytes. I did not time a restart.

With 10 million wallets and 500,000 a second offered, packing was the only change between these runs.
Both were limited by witnesses.

| | Mbit/s to other producers | Finalized a second | From sealing to execution, mean ms | p99, s |
|---|---|---|---|---|
| `c59bf0c`* | 517 | 305,000 | 211 | 10.5 |
| Packed | 365 | 391,000 | 74 | 5.1 |

## Reduced copies: calculated, not built

A holder that is no custodian could get the fields and the transaction's hash, which the outcome tree needs, without key and signature:
57 bytes instead of 105. Five of 16 holders may lie, so eight must attest a whole copy.

| Whole copies | Mean bytes to a peer | Stored on all holders, with 24.6 of index on each | |
|---|---|---|---|
| 16, unpacked | 145 | 2,740 | Before |
| 16, packed | 105 | 2,070 | Chosen: 24% less, not half |
| 12, and 4 reduced | 92 | 1,880 | Custody survives a failure domain |
| 8, and 8 reduced | 79 | 1,690 | One slow or silent custodian stalls every block |
| 16, of which 8 are deleted after finality | 105 | 1,230 | Halves the storage; see below, and [sharding](../storage/sharding.md) |
| Four archives, with [retention](../storage/retention.md) | 105 | 520, beyond the retained blocks | Exists, and needs no new protocol |

The variant that tolerates a failed domain gains 12% over packing, and leaves these problems:

- Batches leave before their block exists. For the same nodes to hold a whole block, custodians must be the same for all lanes. Those
  twelve receive and write as much as before, and every block waits for eight of them.
- A transaction's hash is flat, so a receiver cannot check the reduced fields against it. A lying producer could give holders different
  fields under one batch hash. They would compute another state, and abort at the final header. The batch hash must commit to both
  forms, and custodians must check that they agree before they attest.
- Only custodians could build witnesses or check evidence against a producer. A lease of the own lane avoids a fetch, until that producer fails.
- A receipt contains the whole transaction. Look-ups, statements and audits at other holders would need a remote read with failover.

Deleting half of the copies later avoids the first three, but not the last. It also ends the guarantee that one surviving disk or backup
restores the chain, and readiness, backfill and copy counts would need an assignment that follows membership changes.

## Why producers collapsed

I did not rerun `f0f3f5e` with 16 producers. This is from 8 producers at later commits.

| Suspect | Finding |
|---|---|
| Disk | No. I/O wait was at most 1% on the profiled producer. |
| Send queues | Yes, for witnesses. Two of four lessees sent most of them, at up to 107 MB/s with a full socket buffer of 4 MB, while provers were under 30% busy. The sockets for batches held under 0.75 MB. |
| Fetching | It amplifies an overload. Holders requested batches 100 ms after the manifest, although they were only queued. |
| Idle CPUs | The protocol thread ran for 72 to 81% of the time, and was the busiest on most producers |

Both fetch timeouts now grow by twice the round trip that two-thirds of the bulk links achieve, less 100 ms. A faulty minority cannot raise that.
Restarting the timeout at each arriving batch needs no measurement, but lets one producer delay a block by sending its batches one at a time.

`CongestionTest` gives 16 simulated producers a backlog of up to 375 ms. Its batches are tiny, so it overstates a response's manifest.

| Links, of the offered rate | Responses before and after, MB | Slowest transfer before and after, s |
|---|---|---|
| 125% | 5.3 and 0, beside 9.5 of batches | 1.15 and 1.15 |
| 85% | 9.1 and 0.2 | 17.7 and 14.8 |
| 70% | 9.4 and 0.7 | 32.7 and 27.3 |

This does not end the collapse on saturated links: at 90%, batches still took twice their usual bytes, and none were forwarded. I suspect
that clients resend to other producers, which admit them again. In 30 scenarios with a slow, paused or withholding minority, the slowest transfer
changed by at most 23 ms. One finality gap rose from 117 to 197 ms, and the others by at most 22.

## CPU

In cores, at 800,000 a second: decoding and hashing batches 0.21, TLS and sockets 0.35, block writes 0.14, and the test network's tunnel 0.9.
Block assembly is 4 to 7% of the protocol thread.

| Option | Result |
|---|---|
| Stop jemalloc from purging free extents of 8 MiB at once | Page faults fell from 78,000 to 8,000 a second, and block writes from 0.21 to 0.14 cores. Measured with a `mallctl()` call, which the [heap reserve](producer-cpu.md) has since replaced by purging nothing automatically. `oversize_threshold` in `malloc_conf` had no effect on arena 0. |
| `O_DIRECT` for the block log | For 4.6 MB every 50 ms, in three alternations on three machines: p50 3.8-5.1 ms against 4.0-6.2, worst 8 against 29, and 0.02 cores against 0.05-0.15. Not adopted: the write overlaps proving, and recent blocks would leave the page cache. |
| Assembly as a job | Not built. The leader needs the block at once, so the busiest producer would gain nothing, and followers would wait for another pass of a busy thread. |
| Batches every 10 ms instead of 5 | The threads that check batches took 6 to 14% less CPU for each byte, and the mean wait rose by about 1 ms. Adopted for lanes above 25,600 a second, which leaves peak load unchanged. That rule itself was not run on the cluster. |

These runs had only 30,000 wallets, to keep witnesses small. The last four also had the admission window. The rate includes the time to drain.

| Offered | Fetch timeouts | Immediate purge | Interval, ms | Finalized a second | p99, s | Most CPU stolen from a producer |
|---|---|---|---|---|---|---|
| 800,000 | Fixed | Yes | 5 | 523,000 | 13.1 | 9% |
| 800,000 | Scaled | Yes | 5 | 556,000 | 10.9 | 9% |
| 800,000 | Scaled | Yes | 10 | 760,000 | 1.74 | 3% |
| 800,000 | Scaled | Yes | 10 | 422,000 | 20.1 | 11% |
| 800,000 | Scaled | No | 5 | 591,000 | 9.5 | 15% |
| 800,000 | Scaled | No | 10 | 764,000 | 0.93 | 4% |
| 1,000,000 | Scaled | No | 10 | 579,000 | 15.7 | 10% |

After three runs I credited the interval. The result follows the stolen CPU time better than any setting, so the table proves no
gain in throughput for any of them.
