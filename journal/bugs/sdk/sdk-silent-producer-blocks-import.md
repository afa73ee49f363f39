# A silent producer blocked a store whose last batch was pruned

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** With one producer of four paused, two calls of 60 s failed after a restart. The pruned batch had 2,000 rows.

**Cause.** `fetchAvailableOutcomes` waited for that producer's timeout for every 64 nonces.

**Failed attempt.** Remembering an unreachable producer for one page of 1,024 nonces made the first call pay after 18 s. It also caused a
[double payment](sdk-connection-reset-skips-import.md), so it was undone. Returning after two denials would skip a reachable archive too.

**Fix.** The store [saves its progress](sdk-own-missing-receipt-blocks-wallet.md), so it does not query those receipts. Nor does a fence query a
claim that the store has recorded.

**Test.** `missing-receipts.test.ts`: "does not query an unreachable producer for each pruned receipt of its own store".

**Cost.** That of saving the progress.
