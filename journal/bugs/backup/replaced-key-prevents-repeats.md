# A replaced key prevents the repeat of an import or of a key recovery

**Found by** a model tester of the [approvals during a suspension](../../decisions/ledger/approvals-during-a-suspension.md). Both are **open**. Each showed on a real cluster, and not without the replaced key's command.

**Cause.** `enable_ids` and `cancel_recovery` execute without governance's approval, also for a key that a lost block has replaced.

## An import

**Symptom.** A restore lost a wallet's import and key rotation. The replaced key ran `wallet enable-ids`, so the repeated import failed with `import_finished`. After the resumption, an imported key paid a second time.
That error tells the owner to cancel each key, which prevents the payment but does not return its receipt.

**Rejected fix.** With an approval for `enable_ids` and `import_ids`, the replaced key could lock the owner out. On a real cluster it cancelled all nonces of a `legacy` wallet, and the approved rotation
was possible only after the owner's `enable-ids`. So `cancel_nonces` would need the approval too. None of the three commands has a draft, and an import is many transactions. A fix is possible, but needs those drafts first.

**Tests.** `ReplacedKeyDoesNotPreventTheRepeatOfAnImport` is expected to fail. `ReplacedKeyThatCancelsAllNoncesDoesNotPreventTheRotation` guards against the lockout.

## A key recovery

**Symptom.** A restore lost a completed recovery. The replaced key cancelled the approved request, so it keeps the wallet. The new owner cannot sign a rotation, and can only have the wallet frozen.

**No fix exists.** In history A a lost block completed the recovery, and the old key was stolen afterwards. In history B the owner has that key, and the recovery wallet has misled governance. The disks and the transactions are equal.
If the cancellation needed the approval, governance and the recovery wallet could take the wallet in B, against an owner who cancels in time.

**Test.** `ReplacedKeyDoesNotCancelTheRepeatOfAKeyRecovery` is expected to fail.
