# A restore that lost a nonce's cancellation made two workers pay one key

**Found by.** A model tester of the SDK.

**Symptom.** Two workers of one store paid one key, and another store's fence cancelled its nonce. One worker got that receipt and lost its
connection, and a restore lost the cancellation. That worker paid with a new nonce, and the other with the first one.

**Cause.** A call kept the conflict's receipt as proof that its nonce was used, and no [anchor](sdk-restore-before-anchor.md) covered it.

**Fix.** After its import, which anchors the store, a batch checks the header of each conflict, and discards those of replaced blocks.
As with an anchor, a header that every reachable URL has pruned is not checked.

**Test.** `restore-before-anchor.test.ts`: "pays once after the loss of a conflict receipt".

**Cost.** Two header queries for each block with a conflict, and again if the batch waits for a turn.
