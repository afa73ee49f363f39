# The peak with random keys, through restarts

2027-01-10.

## Questions

One machine cannot answer these. Sixteen producers with 40 million wallets take 96 GiB and, with random keys, 68 cores. With four, each builds a quarter of the witnesses instead of a sixteenth.

1. Do sixteen 8-core producers hold 150,000 random keys a second for 5 minutes, without a refusal, in 8 GiB, and within 1.25 times the p99 of treasury keys? If not, which thread is the limit?
2. Under that load, when does a killed producer serve again, and an erased one? When do receipts resume after all nodes have died?
3. What does a paused or throttled site cost?
4. Where does the time of the reference deployment go after the changes to proving? That needs 256 prover threads and 4,000 validators.
