# A recovery gave validators a lock without its proof

**Found by** a model tester of the lock proofs, on real processes. One validator reported a lock on a removal or a stale block, and a recovery gave it to the others.
If the reporter restarted before `apply`, or was absent after a restart of all nodes, the chain stayed halted. `diagnose` advised starting validators that ran.

**Cause.** Only a node whose lock refused a proposal sent its [lock proof](../membership/missing-votes-lift-removal-guard.md). An abstaining validator refuses none, a holder ignored
its restored record, and recovered validators never received the proof.

**Fix.** Every node offers the proof of its loaded or restored record. Proofs also travel down, and a validator stores one that covers its lock.
Validators report `awaits_locked_block`, from which `diagnose` derives `validators_locked`.

**Rejected.** Taking the recovery itself for evidence: [one lying validator](lying-validator-locks-order-tip.md) can choose its block.

**Cost.** Until the next certificates, each node sends at most two proofs a second on each link. The recovery does not contain the proof: if all nodes restart between
`draft` and `apply`, and every disk with the proof is lost, the lock is [like one of 0.2.0](upgrade-with-unproven-lock.md).

**Tests.** `AbstainingReporterOffersItsProof`, `RecoveredValidatorsStoreTheProofOfTheReporter`, `RestoredHolderOffersItsProof` and `LockDiagnosisTest`.
