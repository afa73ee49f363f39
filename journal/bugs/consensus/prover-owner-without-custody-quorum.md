# The chain halts if no producer reaches both a prover and a custody quorum

**Found by** a model tester of the [fix for a leader without a prover](leader-without-link-to-prover-owner.md). Of five producers, only one reached the provers, and it had no link to two others.
Nothing finalized in 60 s, while the views rose to 37. With a link to one of those two, a transfer was final after 3.3 s.

**Cause,** from the code and `diagnose`. A leader needs its own link to a prover to merge, and its own links to a custody quorum. The two producers that reach every holder have no prover.

**Open.** In the simulator, the chain resumes when the links return. An attempt without a new message failed, and was not committed:

1. A producer derived from the echoed clocks in a status whether its sender has links to a custody quorum.
2. If no producer with provers had them, a leader without provers did not give up, and was tolerated while blocks got proven.
3. The followers with provers then merged each block's range proofs, and announced the result.

The views stopped at the one producer that reached all others, but nothing finalized on any of the eight seeds whose results I read, with and without link delays.
Two obstacles remained, neither of which I had foreseen:

- In the seed that I examined, no further block was even proven. The producer with the provers reaches no release quorum either, and could not finalize the last final block. I did not trace why that kept it from proving.
- In every seed, the certified block was nine above the final one. By the code, a new leader must reach it with at most four proofs. That takes a merge *across* blocks, and an announcement covers only one.

**What a fix needs.** Steps 1 and 2, and messages with which `ProverPool` sends any job through another producer, with verification, a timeout and a limit for each sender. That is a new protocol, and no small change.

**Test.** `LeaderWithoutProversTest.ChainAdvancesIfThatProducerReachesNoCustodyQuorum`, an expected failure.
