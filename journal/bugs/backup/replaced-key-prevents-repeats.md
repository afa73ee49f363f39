# A replaced key prevents the repeat of an import or of a key recovery

**Found by** a model tester of the [approvals during a suspension](../../decisions/ledger/approvals-during-a-suspension.md). The first is fixed, and the second is **open**. Each showed on a real cluster, and not without the replaced key's command.

**Cause.** `enable_ids` and `cancel_recovery` executed without governance's approval, also for a key that a lost block has replaced.

## An import

**Symptom.** A restore lost a wallet's import and key rotation. The replaced key ran `wallet enable-ids`, so the repeated import failed with `import_finished`. After the resumption, an imported key paid a second time.
That error tells the owner to cancel each key, which prevents the payment but does not return its receipt.

**Rejected at first.** With an approval for only `enable_ids` and `import_ids`, the replaced key could lock the owner out, by cancelling all nonces of a `legacy` wallet. And an import is too many transactions to approve.

**Fix.** The rule now lists the [exempt kinds](../../decisions/ledger/approvals-during-a-suspension.md#exempt-kinds), and every other kind needs the approval: also `begin_import`, `import_ids`, `enable_ids`, `enable_entry_count` and a range of nonces.
The import itself needs none, because it can wait: a wallet in the mode `legacy` or `importing` pays no key, and the approved rotation removes the replaced key before the resumption.
Only `begin_import` cannot wait, because it keeps refused transactions of format 1 void. So `wallet import`, `enable-ids` and `cancel-nonces` got `--draft`, and without it fail at once with `payments_suspended`.

**Tests.** `ReplacedKeyDoesNotPreventTheRepeatOfAnImport`, `UnapprovedTransactionUsesOneNonceOrIdAndChangesNoMode` and `test_replaced_key_does_not_prevent_the_repeat_of_a_lost_import`, which repeats the tester's steps on real processes.

**Cost.** One approval for each lost change of a mode, and an imported wallet pays no key until its import has run again after the resumption. Outside a suspension, execution is unchanged.

**A regression in the procedure**, found by a model tester on a real cluster. Only the mode `ids` cancels keys, so a cancellation that followed a lost import can no longer be repeated before the resumption. A request between the import and the
cancellation pays the key. The manual now has the wallet frozen for that interval, which needs a compliance authority, and also stops its credits: `test_frozen_wallet_repeats_a_cancellation_that_followed_a_lost_import`.
Cancellations in the mode `importing` were rejected, because a replaced key could then cancel a paid key before its import.

## A key recovery

**Symptom.** A restore lost a completed recovery. The replaced key cancelled the approved request, so it keeps the wallet. The new owner cannot sign a rotation, and can only have the wallet frozen.

**No fix exists.** In history A a lost block completed the recovery, and the old key was stolen afterwards. In history B the owner has that key, and the recovery wallet has misled governance. The disks and the transactions are equal.
If the cancellation needed the approval, governance and the recovery wallet could take the wallet in B, against an owner who cancels in time.
A [review](../../reviews/limits-of-restores.md#a-replaced-key-cancels-the-repeat-of-a-key-recovery) accepts that, as long as a key recovery does not trust governance.

**Test.** `ReplacedKeyDoesNotCancelTheRepeatOfAKeyRecovery` is expected to fail.

An earlier tester's script repeats a lost `enable-ids` during the suspension. Its copy now adds governance's approval to that step, and still finds one payment.
