# Each random key copied and hashed its whole bucket

- **Found by** a model tester of scale, on sixteen producers.
- **How it showed.** With 150,000 random idempotency keys a second, the cluster finalized 108,000 after half a minute, with a p99 of 64 s. The commit queue was saturated, and producers grew to 12 GiB.
- **Cause.** A new version of a bucket copied up to 128 entries three times and hashed all of them. The view kept versions for each account on the commit thread, and every node was a separate cache miss.
- **Fix.** Versions share a bucket's base and keep the hashes of its segments, paths are prefetched together, and a block has one version. [The decision](../../decisions/storage/id-trie-versions.md) has the figures and the costs. No root, format or message changes.
- **Tests.** `IdMemoryTest.CommitOfARandomKeyDoesNotCopyItsBucket` was an expected failure. `IdTrieMemoryTest.WalletWithOneKeyTakesOneSmallAllocation` bounds a small wallet.
  `IdFlushTest.BucketsMatchTheirEntriesAfterBlocksOfAnySize` and `IdViewTest.MatchesModelAcrossRollbacks` compare with a naive model.
- **Rerun.** The tester's script still fails on four shared cores, where four producers are short of CPU time: random keys reach 0.36 of the rate of treasury keys, against its limit of 0.6 and 0.20 to 0.31 before, on ten cores. Their commit threads take 5.3 times the CPU time, against 7.6 to 9.2.
- **Wrong guess.** The first view hashed all pending blocks as one version, which made a producer permanently slower after one rewind. `IdViewTest.FinalizingABlockKeepsTheTriesOfLaterOnes` covers that.
