# After a restore, an old cache paid a file twice

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** A restore lost a payout that one machine had cached. Another machine paid a named file with the same nonces, and the
first paid it again.

**Cause.** The cache was trusted if its last nonce was used, by any transaction.

**Fix.** The log file and every segment name a final header at or above their transactions, and count only if the chain has it.
One header covers all earlier transactions, which one receipt would not.

**Test.** `test_cache_of_another_history_with_the_same_chain_id_is_ignored` and
`FingerprintCacheTest.SegmentOfAnotherChainIsNeitherReadNorMerged`.

**Cost.** One header query for each distinct anchor, which needs an archive if producers have pruned it. Caches of earlier
versions are rebuilt once.
