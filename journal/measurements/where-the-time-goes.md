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

## After the changes

Commit `dd60a6e8` adds [lent provers](../decisions/proving/shared-provers.md), [collectors and unverified sums](../decisions/network/collectors-and-bypass.md) and [cheaper admission](../decisions/ordering/admission-cpu.md).
Those entries have each change by itself, mostly in simulation. Here they are together, on 124 new hosts of the same type. The producers, aggregators and provers got the hosts with the least steal time in a probe that slept and woke.

Both commits had a cluster on the same hosts. They alternated for 30 s each, while the other's processes were stopped; a resumed cluster had about 25 s before its load.

| Order | Commit | Producers' mean steal time | p50 / p99, ms | Refusals | Mean ms: ordering, proving, certification, finalization |
|---|---|---|---|---|---|
| 1 | `dd60a6e8` | 13% | 435 / 618 | 7,000 | 50, 156, 28, 184 |
| 2 | `70b765a3` | 12% | 524 / 692 | 1,300 | 50, 213, 11, 230 |
| 3 | `dd60a6e8` | 18% | 495 / 1,544, with a view change | 16,000 | 53, 207, 10, 209 |
| 4 | `70b765a3` | 24% | 686 / 1,094 | 55,000 | 63, 331, 1, 265 |
| 5 | `dd60a6e8` | 25% | 513 / 805 | 12,000 | 61, 200, 7, 211 |
| 6 | `70b765a3` | 20% | 674 / 1,360 | 56,000 | 70, 294, 6, 279 |

The p50 fell in every pair, by 17 to 28%. **The p99 fell in two pairs of three**: in the third run the producers replaced a leader that was slower than its peers.
Each cluster had one audit, whose replay passed. One signature shard of 16 has no result in each: it timed out for the old commit, and its host was lost for the new one.

The new cluster then ran for 5 minutes:

| From submission to verified receipt | Typical (p50) | Slowest 1% (p99) | Limit | p99 / limit |
|---|---|---|---|---|
| ms | 498 | 840 | 216 | 3.9 |

| Phase | Nodes | Half | 90% | Last | Upstream | Computing | Disk | Sending | Network | Run queue | Steal, locks | Protocol thread | Last most often |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **From the creation of a block** (843 samples) |  |  |  |  |  |  |  |  |  |  |  |  |  |
| Block received | 15 producer | 11 / 21 | 17 / 58 | 29 / 179 | 0.0 | 0.0 | 0.0 | 5.0 | 6.1 | 0.0 | 0.0 | 0.0 | host 66 48% (steal 44%, start +0); host 65 23% (steal 28%, start +0); host 44 12% (steal 43%, start +0) |
| Batches received | 16 producer | 12 / 23 | 25 / 127 | 56 / 356 | 10.5 | 0.3 | 0.0 | 0.0 | 1.8 | 0.1 | 0.2 | 0.0 | host 66 47% (steal 44%, start +39); host 65 21% (steal 28%, start +20); host 44 19% (steal 43%, start +12) |
| Synced | 16 producer | 17 / 30 | 39 / 179 | 83 / 447 | 13.0 | 1.4 | 1.7 | 0.0 | 0.0 | 0.3 | 0.0 | 3.1 | host 66 47% (steal 44%, start +85); host 44 23% (steal 43%, start +41); host 65 19% (steal 28%, start +47) |
| Executed | 16 producer | 17 / 31 | 38 / 188 | 81 / 612 | 13.0 | 3.6 | 0.3 | 0.0 | 0.0 | 0.4 | 0.2 | 1.9 | host 66 47% (steal 44%, start +85); host 44 23% (steal 43%, start +42); host 65 18% (steal 28%, start +47) |
| Witnesses sent | 10 producer | 26 / 50 | 32 / 80 | 34 / 147 | 17.1 | 6.9 | 0.0 | 0.0 | 0.0 | 0.7 | 0.8 | 0.3 | host 74 17% (steal 1%, start +2, work 1.4x); host 98 16% (steal 6%, start +4, work 1.0x); host 109 12% (steal 9%, start +4, work 1.0x) |
| State committed | 16 producer | 30 / 59 | 61 / 288 | 124 / 798 | 22.1 | 8.7 | 0.0 | 0.0 | 0.0 | 1.8 | 2.1 | 0.0 | host 66 45% (steal 44%, start +156); host 44 25% (steal 43%, start +61); host 65 17% (steal 28%, start +64) |
| First witness received | 28 prover | 28 / 53 | 37 / 78 | 44 / 104 | 23.8 | 0.0 | 0.0 | 2.7 | 1.8 | 0.0 | 0.0 | 0.0 | host 119 12% (steal 28%, start +8, work 0.5x); host 75 11% (steal 17%, start +9, work 0.7x); host 104 9% (steal 17%, start +11, work 0.6x) |
| Segments proven | 28 prover | 85 / 144 | 105 / 200 | 131 / 327 | 29.1 | 50.9 | 0.0 | 0.0 | 0.0 | 2.8 | 3.5 | 0.1 | host 42 11% (steal 37%, start +7, work 0.6x); host 75 7% (steal 17%, start +12, work 0.8x); host 117 6% (steal 16%, start +9, work 0.9x) |
| Lease proven | 10 producer | 121 / 191 | 156 / 304 | 169 / 366 | 127.5 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | host 45 20% (steal 0%, start +65, work 1.3x); host 33 11% (steal 10%, start +47, work 1.0x); host 20 10% (steal 4%, start +49, work 1.3x) |
| Block proven | 16 producer | 212 / 467 | 230 / 483 | 258 / 757 | 221.0 | 4.3 | 0.0 | 0.0 | 0.0 | 0.5 | 1.4 | 0.0 | host 66 45% (steal 44%, start +47); host 65 21% (steal 28%, start -42); host 44 18% (steal 43%, start -32) |
| Proposed for commit | 1 producer | 246 / 503 | 246 / 503 | 246 / 503 | 252.6 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |  |
| Finality certificate received | 16 producer | 410 / 679 | 430 / 692 | 450 / 759 | 410.1 | 7.3 | 0.0 | 0.0 | 0.0 | 1.1 | 0.8 | 0.0 | host 66 44% (steal 44%, start +66); host 44 29% (steal 43%, start +22); host 65 14% (steal 28%, start +31) |
| Released | 16 producer | 429 / 696 | 444 / 714 | 466 / 885 | 437.0 | 0.2 | 1.3 | 0.0 | 0.0 | 0.3 | 0.0 | 0.0 | host 66 44% (steal 44%, start +64); host 44 28% (steal 43%, start +32); host 65 15% (steal 28%, start +39) |
| **From the proposal of a round** (487 samples) |  |  |  |  |  |  |  |  |  |  |  |  |  |
| Proposal received | 15 producer | 12 / 25 | 19 / 57 | 31 / 159 | 0.0 | 0.0 | 0.0 | 5.5 | 6.3 | 0.0 | 0.0 | 0.0 | host 66 48% (steal 44%, start +0); host 65 23% (steal 28%, start +0); host 44 10% (steal 43%, start +0) |
| Proposal received | 8 aggregator | 11 / 24 | 16 / 66 | 16 / 66 | 0.0 | 0.0 | 0.0 | 5.5 | 5.6 | 0.0 | 0.0 | 0.0 | host 0 43% (steal 27%, start +0); host 62 29% (steal 19%, start +0); host 90 8% (steal 5%, start +0) |
| Proposal received | 576 validator | 63 / 76 | 97 / 147 | 347 / 872 | 0.0 | 0.0 | 0.0 | 11.3 | 50.8 | 0.0 | 0.0 | 0.0 | host 18 40% (steal 35%, start +0); host 1 18% (steal 52%, start +0); host 113 13% (steal 28%, start +0) |
| Proposal verified | 571 validator | 70 / 86 | 120 / 162 | 504 / 1302 | 62.4 | 2.0 | 0.0 | 0.0 | 0.0 | 1.8 | 0.3 | 3.5 | host 18 46% (steal 35%, start +213); host 113 17% (steal 28%, start +164); host 1 15% (steal 52%, start +181) |
| Vote sent | 571 validator | 76 / 93 | 140 / 201 | 686 / 1635 | 70.4 | 0.9 | 1.5 | 0.0 | 0.0 | 2.1 | 0.0 | 1.6 | host 18 42% (steal 35%, start +506); host 113 20% (steal 28%, start +380); host 1 16% (steal 52%, start +380) |
| Two-thirds of its votes aggregated | 8 aggregator | 142 / 161 | 157 / 324 | 157 / 324 | 141.2 | 3.9 | 0.0 | 0.0 | 0.0 | 0.1 | 0.5 | 0.0 | host 0 32% (steal 27%, start +11); host 62 24% (steal 19%, start +11); host 103 15% (steal 2%, start +1) |
| Quorum reached | 4 producer | 158 / 183 | 166 / 217 | 166 / 217 | 153.5 | 6.4 | 0.0 | 0.0 | 0.0 | 1.0 | 0.8 | 0.0 | host 65 37% (steal 28%, start +10); host 97 21% (steal 12%, start +2); host 33 18% (steal 10%, start -12) |
| Certificate received | 16 producer | 164 / 194 | 180 / 243 | 196 / 334 | 160.8 | 4.1 | 0.0 | 0.0 | 0.0 | 0.7 | 0.5 | 0.0 | host 66 48% (steal 44%, start +24); host 44 26% (steal 43%, start +6); host 65 11% (steal 28%, start +103) |
| Certificate received | 571 validator | 234 / 312 | 283 / 393 | 645 / 1353 | 224.7 | 6.1 | 0.0 | 0.0 | 0.0 | 6.5 | 0.9 | 0.0 | host 18 44% (steal 35%, start +194); host 113 16% (steal 28%, start +132); host 1 15% (steal 52%, start +158) |

All times are in ms. Half, 90% and last are the median / p99 over blocks or rounds. Later columns divide the mean time of the nodes up to the 90%.
Clocks were corrected by up to 53.6 ms; 0 hosts did not reach the reference clock. 0 events were lost.

## What stands in the way

The aim of twice the limit is missed. The typical transfer takes 2.3 times the limit.

1. **Proving is a tail, then hops.** Half of the provers finish at 85 ms, and the last at 131; those are now the hosts with steal time, although they get 0.6 to 0.9 of a share. Merges and their hops then take 81 ms, until 212.
   When the provers had 3% of steal time, in the first run above, the block was proven at 161 ms. Repeating a segment cannot end sooner than the stall. Sending partial merges straight to the leader was not built.
2. **A vote round takes 158 ms against 93.** The median validator votes at 76 ms, of which 62 are its emulated link and the sending. The quorum needs the slower two-thirds, and 62 validators share each host, with 19% of steal time.
   Homes would have neither, but I could not measure that.
3. **A proven block waits 34 ms for a proposal.** A third proposal in flight would remove most of that. It exceeds a validator's traffic budget, and the model covers only two.
4. **The p99 follows the slowest hosts.** Three producers with 28 to 44% of steal time were last in 80 to 90% of the blocks, and the last released at 885 ms at the p99, against 696 for the median.

## Faults, distance and offline stake

[Performance](../../docs/reference/performance.md#faults-at-peak) has these runs, one of each. A paused site delayed transfers by 6.4 s; `a051fa9c` took [1.5 s](four-sites.md#with-4000-validators) on other hosts.
The latency stayed near 1.2 s for three seconds and then rose, which fits provers at their capacity: 168 of the remaining 192 threads, with 7% of steal time. I did not separate that from the changes to proving.

Across continents, proving took a mean of 424 ms, ordering 153 and finalization 365. The distances were set while the cluster ran, 52 s before the load. The generator lagged by at most 45 ms.

## 600,000 a second after the changes

`dd60a6e8` finalized 597,000 a second for 120 s, at a p50 of 487 ms and a p99 of 909, on 48 of these hosts. They have AVX-512 IFMA, which those of the collapse lacked, so this run does not show that the collapse is gone.
One producer had 59% of steal time, and the mean was 10%. Only 1.5% of the transfers were proven twice. A job now takes 30 ms instead of 112, but the slowest lease of a block still takes 159.

## Version 0.4 against 0.3

`c50cda81` adds the [collector](../decisions/proving/collector.md), the [commit thread's changes](../decisions/ledger/commit-thread.md), the [deferral](../decisions/consensus/proposal-deferral.md) and rules version 4.
It was built shortly before that commit was rebased. It alternated with `ca8430d7` on 124 new hosts of the same type, for 25 s each, with 14 to 16 s between a cluster's resumption and its load. Hosts were not chosen by their steal time.

| Order | Version | Producers' mean steal time | p50 / p99, ms | Refusals | Mean ms: ordering, proving, certification, finalization |
|---|---|---|---|---|---|
| 1 | 0.4 | 22% | 532 / 965 | 1,500 | 60, 252, 7, 205 |
| 2 | 0.3 | 21% | 561 / 944 | 14,000 | 58, 256, 2, 211 |
| 3 | 0.4 | 18% | 470 / 856 | 24,000 | 54, 191, 12, 194 |
| 4 | 0.3 | 17% | 479 / 664 | 3,500 | 52, 193, 7, 197 |
| 5 | 0.4 | 16% | 450 / 672 | 3,400 | 53, 172, 14, 179 |
| 6, for 40 s | 0.4 | 16% | 472 / 735 | 600 | 56, 202, 7, 186 |

**The p99 did not measurably improve**, and the aim of 432 ms is missed. It follows the steal time, which fell during the series. At equal steal time the median is about 30 ms lower. Both audits passed, with all 16 signature shards.

I made two mistakes. A first run of 0.3 was scheduled before its cluster had started, so that version has two runs instead of three. The last run was to pause and throttle a site, but its script addressed the stopped cluster, and injected nothing.

The fifth run:

| From submission to verified receipt | Typical (p50) | Slowest 1% (p99) | Limit | p99 / limit |
|---|---|---|---|---|
| ms | 450 | 672 | 216 | 3.1 |

| Phase | Nodes | Half | 90% | Last | Upstream | Computing | Disk | Sending | Network | Run queue | Steal, locks | Protocol thread | Last most often |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **From the creation of a block** (465 samples) |  |  |  |  |  |  |  |  |  |  |  |  |  |
| Block received | 15 producer | 11 / 14 | 16 / 43 | 40 / 239 | 0.0 | 0.0 | 0.0 | 2.1 | 7.9 | 0.0 | 0.0 | 0.0 | host 11 92% (steal 64%, start +0); host 5 4% (steal 36%, start +0); host 1 2% (steal 26%, start +0) |
| Batches received | 16 producer | 11 / 18 | 20 / 112 | 88 / 708 | 9.3 | 0.3 | 0.0 | 0.0 | 1.9 | 0.0 | 0.1 | 0.0 | host 11 97% (steal 64%, start +46); host 5 2% (steal 36%, start +11); host 1 1% (steal 26%, start +11) |
| Synced | 16 producer | 16 / 27 | 32 / 130 | 137 / 797 | 11.7 | 1.5 | 1.6 | 0.0 | 0.0 | 0.3 | 0.0 | 2.9 | host 11 98% (steal 64%, start +118); host 5 2% (steal 36%, start +22); host 1 0% (steal 26%, start +13) |
| Executed | 16 producer | 16 / 28 | 31 / 166 | 135 / 784 | 11.7 | 3.5 | 0.1 | 0.0 | 0.0 | 0.4 | 0.1 | 1.8 | host 11 97% (steal 64%, start +118); host 5 1% (steal 36%, start +25); host 1 1% (steal 26%, start +33) |
| Witnesses sent | 9 producer | 24 / 37 | 33 / 152 | 34 / 208 | 16.1 | 6.3 | 0.0 | 0.0 | 0.0 | 1.0 | 1.3 | 0.8 | host 8 24% (steal 11%, start +7, work 1.3x); host 9 20% (steal 14%, start +4, work 1.4x); host 4 13% (steal 1%, start +8, work 0.9x) |
| State committed | 16 producer | 27 / 42 | 50 / 201 | 257 / 920 | 19.9 | 6.2 | 0.0 | 0.0 | 0.0 | 1.6 | 2.1 | 0.0 | host 11 98% (steal 64%, start +172); host 5 1% (steal 36%, start +32); host 3 0% (steal 12%, start +26) |
| First witness received | 29 prover | 28 / 41 | 37 / 113 | 42 / 147 | 23.0 | 0.0 | 0.0 | 2.7 | 2.0 | 0.0 | 0.0 | 0.0 | host 32 13% (steal 14%, start +15, work 0.7x); host 21 10% (steal 20%, start +10, work 0.6x); host 16 9% (steal 21%, start +5, work 0.7x) |
| Segments proven | 29 prover | 81 / 119 | 101 / 243 | 127 / 315 | 28.5 | 48.9 | 0.0 | 0.0 | 0.0 | 1.9 | 3.2 | 0.2 | host 21 10% (steal 20%, start +14, work 0.7x); host 23 10% (steal 27%, start +14, work 0.7x); host 42 9% (steal 44%, start +8, work 0.5x) |
| Lease proven | 9 producer | 104 / 141 | 129 / 290 | 133 / 293 | 109.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | host 0 16% (steal 5%, start +37, work 1.0x); host 13 15% (steal 2%, start +41, work 1.3x); host 8 14% (steal 11%, start +34, work 1.2x) |
| Block proven | 16 producer | 176 / 341 | 188 / 358 | 253 / 559 | 171.0 | 10.9 | 0.0 | 0.0 | 0.0 | 0.9 | 2.0 | 0.0 | host 11 81% (steal 64%, start +57); host 5 9% (steal 36%, start -52); host 1 4% (steal 26%, start -35) |
| Proposed for commit | 1 producer | 198 / 358 | 198 / 358 | 198 / 358 | 205.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |  |
| Finality certificate received | 16 producer | 352 / 528 | 368 / 548 | 411 / 789 | 354.6 | 6.8 | 0.0 | 0.0 | 0.0 | 0.7 | 0.4 | 0.0 | host 11 87% (steal 64%, start +95); host 5 5% (steal 36%, start +7); host 1 2% (steal 26%, start +8) |
| Released | 16 producer | 372 / 556 | 382 / 564 | 441 / 942 | 380.4 | 0.2 | 1.2 | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | host 11 96% (steal 64%, start +75); host 3 1% (steal 12%, start +2); host 1 1% (steal 26%, start +48) |
| **From the proposal of a round** (271 samples) |  |  |  |  |  |  |  |  |  |  |  |  |  |
| Proposal received | 15 producer | 11 / 17 | 18 / 36 | 41 / 251 | 0.0 | 0.0 | 0.0 | 2.8 | 8.1 | 0.0 | 0.0 | 0.0 | host 11 90% (steal 64%, start +0); host 5 6% (steal 36%, start +0); host 1 2% (steal 26%, start +0) |
| Proposal received | 8 aggregator | 11 / 16 | 17 / 38 | 17 / 38 | 0.0 | 0.0 | 0.0 | 2.8 | 7.8 | 0.0 | 0.0 | 0.0 | host 48 44% (steal 32%, start +0); host 51 29% (steal 30%, start +0); host 49 17% (steal 25%, start +0) |
| Proposal received | 576 validator | 62 / 72 | 88 / 118 | 484 / 1159 | 0.0 | 0.0 | 0.0 | 8.1 | 51.8 | 0.0 | 0.0 | 0.0 | host 117 78% (steal 61%, start +0); host 113 12% (steal 53%, start +0); host 86 6% (steal 32%, start +0) |
| Proposal verified | 571 validator | 68 / 78 | 101 / 126 | 644 / 1500 | 60.1 | 1.8 | 0.0 | 0.0 | 0.0 | 1.1 | 0.1 | 2.3 | host 117 77% (steal 61%, start +291); host 113 13% (steal 53%, start +333); host 86 7% (steal 32%, start +257) |
| Vote sent | 571 validator | 72 / 84 | 112 / 148 | 910 / 1812 | 65.6 | 0.8 | 0.9 | 0.0 | 0.0 | 1.3 | 0.0 | 1.1 | host 117 77% (steal 61%, start +564); host 113 16% (steal 53%, start +475); host 86 5% (steal 32%, start +390) |
| Two-thirds of its votes aggregated | 8 aggregator | 135 / 146 | 150 / 293 | 150 / 293 | 132.4 | 3.8 | 0.0 | 0.0 | 0.0 | 0.1 | 0.5 | 0.0 | host 48 37% (steal 32%, start +7); host 49 25% (steal 25%, start +5); host 51 21% (steal 30%, start +8) |
| Quorum reached | 4 producer | 150 / 166 | 153 / 171 | 153 / 171 | 145.1 | 5.8 | 0.0 | 0.0 | 0.0 | 0.5 | 0.1 | 0.0 | host 13 42% (steal 2%, start -11); host 8 39% (steal 11%, start +1); host 4 13% (steal 1%, start +1) |
| Certificate received | 16 producer | 155 / 172 | 168 / 195 | 200 / 412 | 151.8 | 3.9 | 0.0 | 0.0 | 0.0 | 0.5 | 0.4 | 0.0 | host 11 93% (steal 64%, start +41); host 1 2% (steal 26%, start +3); host 5 2% (steal 36%, start +6) |
| Certificate received | 571 validator | 228 / 300 | 262 / 338 | 773 / 1595 | 221.9 | 5.6 | 0.0 | 0.0 | 0.0 | 3.7 | 0.4 | 0.0 | host 117 76% (steal 61%, start +253); host 113 14% (steal 53%, start +233); host 86 7% (steal 32%, start +165) |

All times are in ms. Half, 90% and last are the median / p99 over blocks or rounds. Later columns divide the mean time of the nodes up to the 90%.
Clocks were corrected by up to 40.1 ms; 0 hosts did not reach the reference clock. 0 events were lost.

What stands in the way:

1. **A vote round takes 150 ms against 93.** Two rounds, the wait for the first and the release are about 370 ms even with instant proofs, which leaves 60 of the aim for all variation. Validators mostly wait for the network.
2. **A block is proven 49 ms after its last segment**, against 81 before. The last segment ends at 127 ms and the median one at 81, on provers with 20 to 44% of steal time. At the p99 it ends at 315 ms, which is most of the distance from the median transfer to the p99.
3. **One producer with 64% of steal time was last in over 90% of the blocks.**
