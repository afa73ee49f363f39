# A lost capture that needed a lost unfreeze could not be repeated

**Found by** the model tester whose [fix](revoked-authority-acts-during-a-suspension.md) caused it, before release 0.4.0.

**Symptom.** The payer was frozen in the backup. The unfreeze had to wait for the resumption, at which the overdue reservation expired, so the payer was refunded.

**Cause.** No unfreeze executed during a suspension, because the state could not tell a revoked authority's from a repeat.

**Fix.** It executes [with governance's approval](../../decisions/ledger/approvals-during-a-suspension.md).

**Test.** `LostCaptureOfAnUnfrozenPayerCanBeRepeated` was an expected failure. The model fails as `reservation_no_unfreeze`.

**Cost.** One approval.
