# A replayed receipt of a lost block counted as a payment

**Found by.** A model tester of the SDK's fixes.

**Symptom.** After a restore of the cluster, one of five URLs replayed its earlier answer to a status query. `getStatus` and `pay` returned `applied` for a key whose recipient had nothing.

**Cause.** A lost block's certificate stays valid. The session refused lost states, but no lost receipts.

**Fix.** `Session.verifyOutcomes`, which all statuses, submissions and verified streams pass, refuses a receipt that a later certificate proves lost. If a
receipt's certificate precedes a recovery that the session has seen, it also compares the header with the producers', since the restored chain may be higher by now.

**Test.** The two tests "is not reported from a replayed receipt" in `lost-receipts.test.ts`.

**Cost.** Two header queries for each view in a response that precedes a recovery, unless a block of that view at or above it is confirmed.

**Limits.** [A later entry](sdk-lost-receipt-new-client.md) has the remaining cases.
