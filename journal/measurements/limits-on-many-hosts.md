# The three failures, overload and a soak on many hosts

2027-01-10.

## Questions

One machine cannot answer these. It has run the brief's failures with 502 validators, 12 prover threads and 20,000 transfers a second, and its nodes share one disk.

1. At 150,000 a second with 4,000 validators, what do withholding producers, a failing site, faulty relays and faulty aggregators cost, and does a producer's link budget hold?
2. If 256 prover threads fall to half of the peak, and the leader is killed and erased with 2.25 million unproven transfers, is that tail final within 45 s, and how much proving is repeated?
3. At twice the capacity of the provers, of the producers' cores or of their disks, who is refused, and does the latency return when the cause ends?
4. Do memory, descriptors, disks and latency level off in an hour, through faults?
