# A database that was restored under a running worker paid a final key again

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** The worker repeated a key that was paid after the backup, and paid it with a nonce that had been a gap.

**Cause.** The wallet cached its window and `instanceId`, and checked only the next nonce on the ledger.

**Fix.** Before each write and after each batch, the wallet checks `instanceId`, the counter and the latest records that it has
seen, and starts afresh if one differs. Each batch also compares all used nonces with the imported ones, which finds final
payments after an undetected restore. The last section of [the wallet's invariants](sdk-wallet-invariants.md) has the limit.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a running worker detects a restore", and "an idle worker finds what another
paid".

**Cost.** A few more reads of the store for each commit.
