# Restored holders stored a surviving validator's headers of lost blocks

**Found by** a model tester of the operator's tools. A second one compared it with 0.3.0.

**Symptom.** All holders were restored from an older backup, and a validator had kept its disk, as the procedure asks. The draft stopped with `block_data_missing`.
In 0.3.0 it sufficed to erase the validators and restart. Now the holders also had to be restored again.

**Cause.** To [link a certificate](../../decisions/consensus/certificates-link-by-hash.md), a holder fetched the validator's headers. They completed a finality proof, which it stored.

**Fix.** A holder whose chain is not running compares the headers of a validator or aggregator with its final header, and drops them if they continue it.
It accepts the certificate then, which it keeps only in memory.

**Test.** `RestoredHoldersStoreNoHeaderOfSurvivingValidators`.

**Cost.** If the validators have a later block than a surviving replica, the first draft can add a false `replica_conflict` to `block_data_missing`, as in 0.3.0. No message changes.

**What remains.** Erased validators still store the survivor's headers, so all validators must be erased, also in 0.3.0.
