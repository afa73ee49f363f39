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
