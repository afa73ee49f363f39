# Where the time goes at full size

2027-01-10.

## Questions

One machine cannot answer these: 16 producers at 600,000 transfers a second use 64 cores, the reference profile needs 150 for proofs alone, and 4,000 validators about 280.

1. Why does a backlog grow after about 35 s at 600,000 transfers a second? Is it the snapshots, the index, the scrubbing or the batch relays?
2. In each phase of a block of the reference deployment, when have half, 90% and all of the machines finished? What do they do until then, and why are the last ones last?
3. Do the changes that follow from those answers hold on separate machines?
