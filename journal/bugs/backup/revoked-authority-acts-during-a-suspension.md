# A revoked role or key acted during a suspension, and the effect outlasted it

**Found by** a model tester of the suspension of payments, on real processes, before release 0.4.0.

**Symptom.** The operator followed the manual after a restore, and every repeated change applied. Still:

- A compliance authority that a lost block had revoked unfroze a wallet that was frozen in the backup. No lost block had that freeze, so nobody repeated it, and the wallet paid after the resumption.
- A key that a lost block had replaced named a recovery wallet. The owner's rotation succeeded, so nobody froze the wallet, and the thief could request its key after the resumption.

**Cause.** The suspension let every `set_frozen` and `set_recovery` execute, although each kind can also grant authority. The model had no wallet that was frozen before the backup.

**Fix.** An unfreeze, and a `set_recovery` with a policy, are skipped as `payments_suspended`. The owner removes a replaced recovery wallet during the suspension, and names the new one afterwards.
`set_signers` still executes: when a thief used it, the owner's rotation failed, which is the manual's condition for a freeze.

**Tests.** `RevokedAuthorityCannotUndoAFreezeOfTheBackup` and `ReplacedKeyInstallsNoRecoveryAccountThatOutlastsTheRotation` failed without the fix. The model fails as `suspension_early_unfreeze`.

**Cost**, until [an approved unfreeze could execute](lost-capture-needs-a-lost-unfreeze.md). A lost capture that needs a lost unfreeze can be repeated only after the resumption. If its reservation has expired by then, the payer is refunded: `LostCaptureOfAnUnfrozenPayerCanBeRepeated` is expected to fail.
The state does not record whether the revocations have been repeated, so no rule can tell that unfreeze from a revoked authority's. A failed capture is reported to its resolver; the unfreeze was silent.

**Open.** A replaced key can still remove the wallet's recovery wallet, and a revoked registrar can open wallets until its revocation is repeated. Both follow from the rule, and were not run.
