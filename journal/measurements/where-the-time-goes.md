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
