# A second restore of the same backups lets a lost transaction repeat a payment

**Found by.** A model tester of the SDK's fixes.

**Symptom.** The cluster is restored, a wallet pays, and the same backups are restored again. A second store pays the key, and the lost transaction is then delivered and executes too.

**Cause.** After a recovery, a store [cancels the next 1,024 windows](sdk-lost-transaction-delivered.md) and pays in the one after them. The second restore loses that fence, so the next one covers the same windows, and not that of the lost transaction.

**Status.** Open; no fix was tried. The fence's end would have to grow with each recovery. A backup taken after the wallet's first payment since the restore contains the first fence.

**Test.** "cannot repeat a second store's payment after a second restore of the same backups" in `lost-receipts.test.ts`, expected to fail.
