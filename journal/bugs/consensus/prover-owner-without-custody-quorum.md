# The chain halts if no producer reaches both a prover and a custody quorum

**Found by** a model tester of the [fix for a leader without a prover](leader-without-link-to-prover-owner.md). Of five producers, only one reached the provers, and it had no link to two others.
Nothing finalized in 60 s, while the views rose to 37. With a link to one of those two, a transfer was final after 3.3 s.

**Cause,** from the code and `diagnose`. A leader needs its own link to a prover to merge, and its own links to a custody quorum. The two producers that reach every holder have no prover.

**Open.** No fix was attempted: a leader would have to delegate its merges. In the simulator, the chain resumes when the links return.

**Test.** `LeaderWithoutProversTest.ChainAdvancesIfThatProducerReachesNoCustodyQuorum`, an expected failure.
