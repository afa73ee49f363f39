# Open: a validator that kept running does not offer its lock proof

**Found by** a model tester of the lock proofs, on real processes.

**Symptom.** Validators had locked a holder's removal, or a block that one holder kept through an outage of 32 s. One validator kept running, and all other validators and all holders
lost their voting records. It reported its lock to `recovery draft`, and stopped before `recovery apply`. The chain stayed halted in three runs. In the first, `diagnose` reported
`validators_locked`, and starting that validator resumed the chain in 15 s without a loss. With the holders' records intact, the removal caused no halt.

**Cause,** from reading the code. `Voter::advance` [offers the proof](recovered-lock-without-proof.md) of the record that the process loaded at its start.
A later proof is sent only if the lock refuses a proposal, so the recovered validators get the lock without it.

**Not fixed.** No fix was attempted. Start the validator that reported the lock.

**Test.** None yet. The reproduction drops the validators' votes in one direction during one round, which the cluster tests' harness cannot do.
