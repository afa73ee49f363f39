# A lost receipt was accepted from the second producer that was asked

**Found by.** A model tester of the fixes.

**Symptom.** After a restore of the cluster, one of four URLs replayed a status. A new client reported the lost payment as `final` in 17 of 80 calls.

**Cause.** [The check for a recovery](sdk-lost-receipt-new-client.md) was left to each caller, and the second query for an unknown status omitted it.

**Fix.** `Session.verifyOutcomes`, which verifies every receipt of a producer, makes the check. Only a wallet's call skips its query, since that starts with two producers' account proofs.

**Test.** "whose second response is the replayed receipt" in `lost-receipts.test.ts` failed without the fix. "whose submission gets the replayed receipt" covers the wallet, and passed before too.
