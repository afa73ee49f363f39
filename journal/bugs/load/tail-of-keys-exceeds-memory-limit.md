# A tail of random keys took several times its memory limit

**Found by** a model tester of the limits. During a halt, random keys took five times `tail_memory_max_mib` on every holder, and 2.7 times after the [new id nodes](../../decisions/storage/id-trie-versions.md).
A measurement of every kind then showed the same for imports, reservations, hot keys, recoverable openings and sparse nonces.

**Cause.** The limit charged nothing for the versions of id tries, reservation sets, controls and nonce trees. The index's backlog, the history cursor and a replica's forwarder counted an import of 14 kB as one transfer.

**Fix.** One [resource weight](../../decisions/ordering/resource-weight.md), which also has the costs.

**Tests.** `FullTailOfRandomKeysFitsItsMemoryLimit` was an expected failure. `ResourceWeightMemoryTest` failed for four loads with the snapshots' earlier weight.
`TailOfIdsTest` checks a halted cluster, and `BacklogOfTheIndexCountsWeights` the index.
