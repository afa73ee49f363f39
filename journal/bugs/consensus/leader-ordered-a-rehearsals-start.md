# A leader started a rehearsal's generation on the live chain

**Found by** a model developer, by reading, before release 0.4.0; another reproduced it in the simulator.

**Symptom.** Governance signs a recovery for a copy of the cluster. A leader of the live chain that has its start orders it, and the generation applies: it voids open transactions, and suspends openings and payments.

**Cause.** Holders checked whether a start [names their processes](../../decisions/consensus/a-start-names-processes.md) only when they adopted it. A holder without a pending start attested any block, and execution sees only the signatures.

**Fix.** `ChangeGuard` treats a signed start above the holder's highest generation like an unsafe membership change: the holder does not attest its block, and as leader drops it from the chain and from the lanes.
So a start needs a custody certificate from holders that have adopted it. Blocks that are kept, locked or already have custody are exempt.

**Test.** `GenerationScenarioTest.LeaderDoesNotStartTheGenerationOfARehearsal` failed without the fix. No test puts the start into a lying follower's lane.

**Cost.** A holder that missed a real start attests its block only once its peers have sent the start. If at most f holders have adopted a start, they stay pending until the next draft, and each of their views is lost; before, the first such view applied it.
