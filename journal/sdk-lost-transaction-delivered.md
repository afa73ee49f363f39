# A transaction of a lost window repeated a payment after a restore

**Found by.** A model, as an open case of [payments in flight](sdk-payment-in-flight-during-restore.md).

**Symptom.** A restore lost a claim. A second store paid the key, and the first store's transaction executed when it was delivered again.

**Cause.** The transaction stays valid on the restored chain, and no store fenced a window without a claim.

**Fix.** If the certificates [show a recovery](sdk-pruned-anchor-hides-restore.md) after the wallet's last claim, a store cancels the next 1,024 unclaimed windows, and
imports again, before it claims or signs.

**Open.** A lost window beyond those, unless it is [that of an earlier recovery](sdk-second-restore-defeats-fence.md). The restored chain and the second store have no trace of it, and it can be any window, so a complete fence would leave no nonce to pay with.
For the same reason, a refusal would have to cover each new key of each wallet after any recovery. The expiry height does not bound that, since the lost height is unknown.

**Test.** `cluster-restore.test.ts`: "is delivered after it", "once for each recovery", and the expected failure "far above the surviving claims".

**Cost.** Each recovery, even without a loss, costs each wallet a round of finality and 2^26 nonces, which other programs find used. On such a chain, a
process queries the last claim's receipt, and cancels again if that is pruned.
