# A validator that kept running did not offer its lock proof

**Found by** a model tester of the lock proofs, on real processes.

**Symptom.** Validators had locked a holder's removal, or a block that one holder kept through an outage of 32 s. One validator kept running, and all other validators and all holders
lost their voting records. It reported its lock to `recovery draft`, and stopped before `recovery apply`. The chain stayed halted in three runs. In the first, `diagnose` reported
`validators_locked`, and starting that validator resumed the chain in 15 s without a loss. With the holders' records intact, the removal caused no halt.

**Cause.** Validators and holders [offered the proof](recovered-lock-without-proof.md) of the record that the process loaded at its start.
A later proof was sent only if the lock refused a proposal, so the recovered validators got the lock without it.

**Fix.** Both also offer the proof of their latest record, once its locked block has had no finality certificate for 1 s. Offering it after any second
without finality would make every node of an idle chain broadcast a proof each second. The tester's two cases each paid within 0.2 s of `apply`, in one run.

**Tests.** `RunningReporterOffersItsProof` failed before. `IdleChainAndLateProofCauseNoOffer` covers the traffic.
