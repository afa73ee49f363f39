# The reference deployment with aggregators and admission credits

2027-01-10.

## Questions

One machine of 32 cores cannot answer these: the reference profile needs 150 cores for proofs alone, and 4,000 validators about 400.

1. Do 4,000 validator processes finalize 150,000 transfers a second at the simulated p99 of 385 ms between nearby sites, and 775 ms across continents?
   Which stage differs from the simulator, which charges nothing for execution or TCP?
2. What do faults of a producer or site cost at that load, and what does a validator use?
3. What limits 16 producers at 600,000 transfers a second, now that credits have replaced the admission window?

## First runs: the simulator's figure does not hold

Commit `eaaad5c4`, on shared virtual machines with 8 AMD EPYC cores (AVX-512 IFMA): 16 producers, 32 provers, 8 aggregators on 4 cores, 40 million wallets.
The four sites are 20 ms apart by added delay, over tunnels in user space, with BBR. Home links are emulated. **Steal time was 0 to 60%, and over 10% on half of the hosts.**
Each row is one run of 15 to 30 s. Runs marked * have no audit, so they explain decisions and are not results: I released the machines before I had fetched their audits.

| Offered/s | Proof | Validators | Commit | p50 / p99, ms | Refusals | Mean ms: ordering, proving, certification, finalization | Busy: producers, provers |
|---|---|---|---|---|---|---|---|
| 150,000 | `reference` | 400 | `eaaad5c4` | 827 / 4,375 | 403,000 | 75, 452, 2, 215 | 31%, 62% |
| 150,000, nonces only | `reference` | 400 | `eaaad5c4` | 641 / 948 | 14,000 | 64, 356, 0, 202 | |
| 150,000, nonces only* | `reference` | 400 | `f3f82d1e` | 528 / 727 | 773 | 48, 248, 3, 218 | |
| 150,000* | `reference` | 4,000 | `eaaad5c4` | 772 / 1,061 | 26,000 | | 61% (provers) |
| 150,000* | 20 µs | 120 | `eaaad5c4` | 386 / 600 | 1,800 | 63, 121, 30, 159 | |
| 600,000, nonces only* | 20 µs | 120 | `eaaad5c4` | 946 / 14,090 | 3.3 million | 79, 387, 1, 198 | 47%, 14% |

I expected about 450 ms. The new code was slower than 0.2.1 on the same hosts. A block waits for the slowest of 16 lessees and 32 provers, and some host is always
stalled; the credits then take that wait for a queue, and refuse transfers while no resource is saturated. The simulator had no such stalls.
Even at 20 µs, proving takes 121 ms, which is the time to execute, build witnesses and send them.

## After the credits' fix

`c6dddf7e` tells [jitter from a queue](../decisions/ordering/admission-jitter.md). The hosts were new, and the producers and provers got those with the least steal time in a probe of 8 s, so these runs do not isolate the fix.
Two producers still had 19 to 50%. Both runs lasted 30 s, and were audited.

| Offered/s | Proof | Validators | p50 / p99, ms | Refusals | Mean ms: ordering, proving, certification, finalization |
|---|---|---|---|---|---|
| 150,000 | `reference` | 400 | 486 / 698 | 125 | 47, 202, 13, 208 |
| 600,000, nonces only | 20 µs | 120 | 479 / 743 | 1,092 | 55, 217, 7, 185 |

A launch across continents then never got a certificate, and I suspected the protocol. I had reused a genesis with erased directories, and the validators rightly refused to vote again with those keys.

## With 4,000 validators

`a051fa9c` adds [sizing by pace](../decisions/proving/pace.md), batch relays, faster failover and scrubbing at the rate of finality. All runs offered 150,000 a second under `reference`, on 124 hosts.
After the first two, I assigned the roles again by the measured steal time. The versions ran once each, and did not alternate.

| Run | Seconds | Producers' steal time | p50 / p99, ms | Refusals | Mean ms: ordering, proving, certification, finalization | Audit |
|---|---|---|---|---|---|---|
| Nearby sites | 300 | 0 to 54%; five over 28% | 563 / 997; worst window 1,372 | 222,000 | 60, 248, 4, 225 | 12 of 16 signature shards passed, each with a whole replay; four did not finish in 300 s |
| Five faults, whose schedule was 15 s late on five producers | 105 | 0 to 58% | 2,015 / 31,785 | 4.3 million | | The same audit |
| Nearby sites | 60 | 1 to 35% | 567 / 793 | 11,000 | 53, 247, 4, 243 | Passed |
| The leader killed, then a site paused | 48 | 0 to 24% | 606 / 991; slowest 1,167 and 1,525 | 27,000 | | Passed |
| `f3f82d1e`, nonces only | 60 | 2 to 44% | 770 / 4,440, with a view change | 743,000 | 56, 299, 50, 327 | Passed |
| Across continents | 60 | 1 to 44% | 1,010 / 2,630 | 5,000 | 153, 400, 12, 425 | Passed |

| Mean ms of a proving step | `c6dddf7e`, 400 validators | `a051fa9c`, 60 s | Across continents |
|---|---|---|---|
| A segment waits for a thread | 9 | 27 | 70 |
| A segment | 38 | 39 | 49 |
| A lease, with its round trip | 113 | 153 | 248 |
| All leases of a block | 164 | 222 | 372 |
| The leader's merge | 31 | 17 | 18 |

What I read from this, without an experiment for any of it:

1. **Proving is three times its roofline, and got no shorter.** Segments wait three times as long as before the sizing by pace, and the busiest prover used 7.3 of 8 cores against a mean of 5.3. The hosts were noisier too.
   A slow producer gets small leases or none, and its provers are not lent, so the others saturate. That would also explain the backlog of the second run. Lend them first, then compare with `c6dddf7e` on the same hosts.
2. **Finalization takes 243 ms instead of 163**, which implies a vote round of about 170 ms instead of 106. Validators' hosts were 55% busy with 62 processes each, and had the most steal time, which a home does not have. The rounds were not timed.
3. **Across continents the load generator lags.** The p99 of a second stayed between 1.1 and 1.4 s from second 3 to 47, and then rose with the generator's lag, to 1.8 s. It reads each new sender's nonce from the cluster, 3 s ahead, which is my suspect.

## 600,000 a second for two minutes

`a051fa9c`, at 20 µs of proving with 120 validators and nonces, on the same hosts. The producers had 1 to 32% of steal time. Fourteen of the audit's 16 signature shards finished, and passed; they covered the first 70 million of 72 million transfers.

| Commit | Seconds | Finalized/s | p50 / p99, ms | Refusals | Mean ms: ordering, custody, proving, finalization | A producer's cores | Generator's lag, ms |
|---|---|---|---|---|---|---|---|
| `c6dddf7e`, on quieter hosts | 30 | 588,000 | 479 / 743 | 1,092 | 55, 21, 217, 185 | 2.4 | 37 |
| `a051fa9c` | 120 | 538,000 | 911 / 14,549 | 7.2 million | 117, 46, 469, 206 | 4.0 | 14,303 |

For the first 37 s, the p99 of a second was 0.7 to 1.9 s; then a backlog grew, as it did after 35 s in 0.2.1. Compactions of the index took 0.49 cores, which the shorter run did not reach, and the history thread, which scrubs, 0.29 instead of 0.03.
**Even the first 30 s were worse than at `c6dddf7e`, and I have not separated the hosts from the code.** The suspects are the batch relays, which first ran on many machines here, the sizing by pace, and the scrubbing.
`producer.relayed_batch_size_min=9999` and `producer.scrub_interval_ms=3600000` take out two of them.

The threads named `commit` used 0.87 cores instead of 0.32, and a first witness took 44 ms instead of 14. I took that for a regression of the shared keys. But five threads now have that name, presumably the tree's workers too, and a profile showed no hot spot.
