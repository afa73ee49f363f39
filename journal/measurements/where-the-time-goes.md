# Where the time goes at full size

2027-01-10.

## Questions

One machine cannot answer these: 16 producers at 600,000 transfers a second use 64 cores, the reference profile needs 150 for proofs alone, and 4,000 validators about 280.

1. Why does a backlog grow after about 35 s at 600,000 transfers a second? Is it the snapshots, the index, the scrubbing or the batch relays?
2. In each phase of a block of the reference deployment, when have half, 90% and all of the machines finished? What do they do until then, and why are the last ones last?
3. Do the changes that follow from those answers hold on separate machines?

## 600,000 a second: slow producers start a collapse

Commit `12921044`, with 20 µs of proving, nonces and 120 validators, on 48 shared virtual machines with 8 AMD EPYC cores (AVX2 only): 16 producers, 16 provers, 8 for load.
The three runs used the same hosts in turn, once each. None was audited, so they explain decisions and are not results.

| Batch relays | Scrubbing | Seconds | Producers with over 10% of steal time | Finalized/s | p50 / p99, ms | Refusals | Mean ms: ordering, proving, finalization |
|---|---|---|---|---|---|---|---|
| On | On | 70 | 42, 30, 16, 16, 13% | 392,000 | 15,532 / 71,303 | 19.7 million | 100, 830, 228 |
| Off | Off | 50 | 13% | 593,000 | 497 / 729 | 672 | 62, 246, 173 |
| On | Off | 50 | 24, 16, 16% | 583,000 | 530 / 2,474 | 1.1 million | 79, 297, 168 |

The steal time changed between the runs as much as the settings did, so they do not separate the relays from the hosts. They do show:

- **Snapshots and compactions are not enough to cause it.** The second run went through both. I had taken the 35 s for their sign; the first run collapsed after 12 s.
- **The collapse sustains itself.** While the load lasted, the first run finalized 300,000 a second with half of the producers' cores idle. It verified resent transfers again,
  proved 25% of the transfers twice, and took 182 µs of producers' CPU for each transfer instead of 103.
- **The generator's lag is an effect**: 21 s in the first run, and under 20 ms in the others.
- **Proving takes 246 ms on provers that are 15% busy.** A block had about five leases. A job spent 27 ms on its witness, 34 in transfer, 42 in its sequential split and 19 on a segment.

## The main job before the changes

Commit `70b765a3`, the [reference deployment](../../docs/reference/performance.md#reference-deployment) at full size: 124 shared virtual machines with 8 AMD EPYC cores (AVX-512 IFMA),
4,000 validator processes, 40 million wallets, 150,000 transfers a second for 40 s. One run; its audit passed.

| From submission to verified receipt | Typical (p50) | Slowest 1% (p99) | Limit | p99 / limit |
|---|---|---|---|---|
| ms | 672 | 1,176 | 216 | 5.4 |

The limit is calculated: 10 ms to the leader, two vote rounds of 93 ms, which is the round trip of the slowest home among the fastest two-thirds, and 20 ms for the release and delivery.
[Proving](../decisions/proving/segment-size.md#roofline) needs 81 ms on these 256 threads, and can overlap the first round. It assumes no steal time and no queue.

[Benchmark](../../docs/operate/benchmark.md#phases) defines the columns.

| Phase | Nodes | Half | 90% | Last | Upstream | Computing | Disk | Sending | Network | Run queue | Steal, locks | Protocol thread | Last most often |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **From the creation of a block** (789 samples) |  |  |  |  |  |  |  |  |  |  |  |  |  |
| Block received | 15 producer | 12 / 21 | 21 / 74 | 42 / 160 | 0.0 | 0.0 | 0.0 | 4.2 | 8.1 | 0.0 | 0.0 | 0.0 | host 107 51% (steal 39%, start +0); host 116 28% (steal 44%, start +0); host 90 13% (steal 42%, start +0) |
| Batches received | 16 producer | 12 / 26 | 32 / 159 | 86 / 238 | 11.7 | 0.5 | 0.0 | 0.0 | 2.9 | 0.1 | 0.2 | 0.0 | host 107 49% (steal 39%, start +32); host 116 28% (steal 44%, start +35); host 90 17% (steal 42%, start +34) |
| Synced | 16 producer | 17 / 33 | 53 / 212 | 131 / 974 | 15.7 | 1.8 | 1.8 | 0.0 | 0.0 | 0.4 | 0.0 | 3.0 | host 107 49% (steal 39%, start +79); host 116 25% (steal 44%, start +89); host 90 16% (steal 42%, start +80) |
| Executed | 16 producer | 17 / 33 | 50 / 232 | 140 / 497 | 15.6 | 3.7 | 0.2 | 0.0 | 0.0 | 0.3 | 0.3 | 2.4 | host 107 53% (steal 39%, start +77); host 116 23% (steal 44%, start +89); host 90 16% (steal 42%, start +79) |
| Witnesses sent | 13 producer | 30 / 84 | 42 / 264 | 54 / 396 | 26.2 | 6.2 | 0.0 | 0.0 | 0.0 | 0.8 | 1.1 | 0.6 | host 44 35% (steal 20%, start +8, work 1.0x); host 63 10% (steal 24%, start +18, work 0.8x); host 107 8% (steal 39%, start +104, work 0.7x) |
| State committed | 16 producer | 34 / 88 | 87 / 315 | 206 / 600 | 30.8 | 9.0 | 0.0 | 0.0 | 0.0 | 1.7 | 2.3 | 0.0 | host 107 56% (steal 39%, start +168); host 116 22% (steal 44%, start +140); host 90 14% (steal 42%, start +128) |
| First witness received | 26 prover | 35 / 87 | 51 / 228 | 65 / 429 | 33.2 | 0.0 | 0.0 | 3.9 | 2.0 | 0.0 | 0.0 | 0.0 | host 36 21% (steal 8%, start +19, work 0.9x); host 83 7% (steal 30%, start +23, work 0.5x); host 95 6% (steal 14%, start +80, work 0.6x) |
| Segments proven | 26 prover | 128 / 262 | 167 / 362 | 198 / 512 | 41.0 | 80.3 | 0.0 | 0.0 | 0.0 | 7.4 | 5.1 | 0.1 | host 66 9% (steal 12%, start +7, work 0.9x); host 14 7% (steal 21%, start +5, work 0.9x); host 33 7% (steal 17%, start +8, work 1.0x) |
| Lease proven | 13 producer | 168 / 311 | 216 / 440 | 247 / 544 | 178.3 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | host 92 25% (steal 2%, start +57, work 1.0x); host 63 12% (steal 24%, start +70, work 0.9x); host 21 8% (steal 0%, start +82, work 1.0x) |
| Block proven | 16 producer | 321 / 620 | 350 / 645 | 412 / 686 | 332.6 | 5.3 | 0.0 | 0.0 | 0.0 | 0.4 | 1.6 | 0.0 | host 107 49% (steal 39%, start +34); host 116 26% (steal 44%, start -19); host 90 17% (steal 42%, start -26) |
| Proposed for commit | 1 producer | 362 / 682 | 362 / 682 | 362 / 682 | 372.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |  |
| Finality certificate received | 16 producer | 561 / 906 | 582 / 924 | 624 / 940 | 566.9 | 6.8 | 0.0 | 0.0 | 0.0 | 0.7 | 0.6 | 0.0 | host 107 51% (steal 39%, start +80); host 116 24% (steal 44%, start +72); host 90 16% (steal 42%, start +64) |
| Released | 16 producer | 577 / 930 | 602 / 950 | 641 / 1032 | 593.0 | 0.2 | 1.3 | 0.0 | 0.0 | 0.3 | 0.0 | 0.0 | host 107 44% (steal 39%, start +67); host 116 24% (steal 44%, start +71); host 90 17% (steal 42%, start +65) |
| **From the proposal of a round** (389 samples) |  |  |  |  |  |  |  |  |  |  |  |  |  |
| Proposal received | 15 producer | 12 / 22 | 22 / 64 | 41 / 140 | 0.0 | 0.0 | 0.0 | 4.6 | 8.3 | 0.0 | 0.0 | 0.0 | host 107 52% (steal 39%, start +0); host 116 28% (steal 44%, start +0); host 90 12% (steal 42%, start +0) |
| Proposal received | 8 aggregator | 13 / 22 | 21 / 79 | 21 / 79 | 0.0 | 0.0 | 0.0 | 5.6 | 8.0 | 0.0 | 0.0 | 0.0 | host 13 31% (steal 34%, start +0); host 122 21% (steal 25%, start +0); host 123 17% (steal 21%, start +0) |
| Proposal received | 576 validator | 69 / 78 | 96 / 166 | 320 / 684 | 0.0 | 0.0 | 0.0 | 12.0 | 54.8 | 0.0 | 0.0 | 0.0 | host 101 38% (steal 48%, start +0); host 17 28% (steal 34%, start +0); host 25 11% (steal 31%, start +0) |
| Proposal verified | 574 validator | 83 / 94 | 119 / 186 | 505 / 1043 | 67.3 | 2.7 | 0.0 | 0.0 | 0.0 | 5.0 | 0.2 | 4.0 | host 101 37% (steal 48%, start +173); host 17 32% (steal 34%, start +199); host 25 12% (steal 31%, start +178) |
| Vote sent | 574 validator | 89 / 102 | 132 / 197 | 667 / 1582 | 79.5 | 0.9 | 0.9 | 0.0 | 0.0 | 2.6 | 0.0 | 1.8 | host 101 40% (steal 48%, start +362); host 17 31% (steal 34%, start +484); host 25 11% (steal 31%, start +355) |
| Two-thirds of its votes aggregated | 8 aggregator | 153 / 170 | 179 / 380 | 179 / 380 | 65.7 | 80.9 | 0.0 | 0.0 | 0.0 | 4.7 | 8.4 | 0.0 | host 13 45% (steal 34%, start +7); host 69 39% (steal 43%, start +7); host 123 7% (steal 21%, start +12) |
| Quorum reached | 1 producer | 181 / 252 | 181 / 252 | 181 / 252 | 175.7 | 7.0 | 0.0 | 0.0 | 0.0 | 1.6 | 0.1 | 0.0 |  |
| Certificate received | 16 producer | 199 / 273 | 217 / 293 | 248 / 356 | 194.7 | 5.8 | 0.0 | 0.0 | 0.0 | 0.5 | 0.6 | 0.0 | host 107 52% (steal 39%, start +28); host 116 25% (steal 44%, start +33); host 90 14% (steal 42%, start +25) |
| Certificate received | 573 validator | 268 / 402 | 305 / 439 | 671 / 1141 | 245.7 | 8.1 | 0.0 | 0.0 | 0.0 | 15.8 | 0.7 | 0.0 | host 101 35% (steal 48%, start +163); host 17 32% (steal 34%, start +148); host 25 12% (steal 31%, start +96) |

All times are in ms. Half, 90% and last are the median / p99 over blocks or rounds. Later columns divide the mean time of the nodes up to the 90%.
Clocks were corrected by up to 34.0 ms; 0 hosts did not reach the reference clock. 0 events were lost.

A probe with all cores busy had found at most 12% of steal time on the hosts of the producers and provers. Under the load, it was over 10% on 8 of 16 producers, 10 of 32 provers, 4 of 8 aggregators and 37 of 64 validators' hosts.

- **Provers were busy.** Their threads computed for 80 ms of a block's phase, against the 29 of one wave: segments took 45 ms, and waited 34 ms behind the previous block's.
- **Then came a tail, of queues and not of slow machines.** The last lessee most often had no steal time and an ordinary share, and had started 57 to 82 ms late. Merges and their hops added 40 ms at the lessees, and 74 ms after the last lease.
- **In every other phase the last producers were the three with about 40% of steal time.** They trailed by 100 to 170 ms, which their own clients wait for.
- **Validators mostly waited for the network**: 55 of the 89 ms until the median vote. A round took 181 ms against 93, and a proven block waited 41 ms for the next one.
