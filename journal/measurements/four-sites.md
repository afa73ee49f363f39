# The reference deployment with aggregators and admission credits

2027-01-10.

## Questions

One machine of 32 cores cannot answer these: the reference profile needs 150 cores for proofs alone, and 4,000 validators about 400.

1. Do 4,000 validator processes finalize 150,000 transfers a second at the simulated p99 of 385 ms between nearby sites, and 775 ms across continents?
   Which stage differs from the simulator, which charges nothing for execution or TCP?
2. What do faults of a producer or site cost at that load, and what does a validator use?
3. What limits 16 producers at 600,000 transfers a second, now that credits have replaced the admission window?
