# A second restore of the same backups lets a lost transaction repeat a payment

**Found by.** A model tester of the SDK's fixes.

**Symptom.** The cluster is restored, a wallet pays, and the same backups are restored again. A second store pays the key, and the lost transaction is then delivered and executes too.

**Cause.** After a recovery, a store [cancels the next 1,024 windows](sdk-lost-transaction-delivered.md) and pays in the one after them. The second restore loses that fence, so the next one covers the same windows, and not that of the lost transaction.

**Fix.** After a recovery, a wallet pays from window 3 × 2^44 plus the recovery's time in milliseconds. Its fence also covers the windows from 3 × 2^44 to that one, and so those of each
earlier recovery, whether or not the chain remembers it. No wallet claims a window each millisecond. The claims below are skipped last, so an interrupted fence is repeated.

The model that fixed this also found that a store with a raised `firstNonce` fenced only from there, while its claim told other stores that the fence was complete. It now fences the next 1,024 windows too.

**Rejected.** One fence from the last claim on that grows with time would cancel the nonces of programs that use timestamps.

**Test.** "cannot repeat a second store's payment after a second restore of the same backups" in `lost-receipts.test.ts`, and "has a raised firstNonce" in `cluster-restore.test.ts`. Both failed without the fix.

**Cost.** One more round of finality for each wallet and recovery, or dozens with a large nonce tree, which needs aligned cancellations. Nonces exceed 2^53. A store that can import the fence
but finds the receipt of the skip pruned cancels all lower nonces, since any of those windows may have an owner.
