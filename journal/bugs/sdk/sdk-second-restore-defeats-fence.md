# A second restore of the same backups lets a lost transaction repeat a payment

**Found by.** A model tester of the SDK's fixes.

**Symptom.** The cluster is restored, a wallet pays, and the same backups are restored again. A second store pays the key, and the lost transaction is then delivered and executes too.

**Cause.** After a recovery, a store [cancels the next 1,024 windows](sdk-lost-transaction-delivered.md) and pays in the one after them. The second restore loses that fence, so the next one covers the same windows, and not that of the lost transaction.

**Status.** Open. The fence's end would have to grow with each recovery. A backup taken after the wallet's first payment since the restore contains the first fence.

**Failed attempt.** After a recovery, a wallet paid from window 3 × 2^44 plus the recovery's time in milliseconds, cancelled the windows from 3 × 2^44 to that one, and skipped all lower claims.
That passed the test, but was undone, because it caused [a double payment after one restore](sdk-fence-skips-lost-window.md) and [a lasting outage](sdk-fence-exhausts-leaf-budget.md).

**Rejected.** One fence from the last claim on that grows with time would cancel the nonces of programs that use timestamps.

**Test.** "cannot repeat a second store's payment after a second restore of the same backups" in `lost-receipts.test.ts`, expected to fail.
