# A revoked issuer issued money after a restore

**Found by** a model tester of the ledger, in 0.3.0.

**Symptom.** After a restore that lost a grant and its revocation, the revoked issuer submitted the signed grant again, and issued 1,000,000 USD. A revoked proving key and a withdrawn activation returned the same way.

**Cause.** Governance signed only the epoch and the registry's sequence, and the restored chain reached both again.

**Fix.** [Governance signs the generation](../../decisions/ledger/governance-signs-the-generation.md). Change files carry it.

**Tests.** `RevokedRoleIsNotGrantedAgain`, `LostAdmissionOfAProverIsNotReplayed` and `WithdrawnActivationStaysVoid` were expected failures. `ChangesOfEveryOtherGenerationAreVoidWithoutASuspension` covers rehearsals, and `test_restore_procedure.py` real processes.

**Cost.** A generation voids every signed change that is not yet final. On a chain with a generation, changes need the command of 0.4.0 and format 2. `membership draft` now reads the registry.
