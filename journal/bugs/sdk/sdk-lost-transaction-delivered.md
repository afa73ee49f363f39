# A transaction of a lost window repeated a payment after a restore

**Found by.** A model, as an open case of [payments in flight](sdk-payment-in-flight-during-restore.md).

**Symptom.** A restore lost a claim. A second store paid the key, and the first store's transaction executed when it was delivered again.

**Cause.** The transaction stays valid on the restored chain, and no store fenced a window without a claim.

**Fix.** If the certificates [show a recovery](sdk-pruned-anchor-hides-restore.md) after the wallet's last claim, a store cancels the next 1,024 unclaimed windows, and
imports again, before it claims or signs. A model later found that a store with a raised `firstNonce` fenced only from there, while its claim made other stores skip their fence. It now cancels both ranges.

**Open.** A lost window beyond those. The restored chain and the second store have no trace of it, and it can be any window, so a complete fence would leave no nonce to pay with.
That includes a window above 2^26 used nonces, and one at a `firstNonce` that the first store to claim lacks. Skipping used windows was not tried: the fence's own cancellation is such a range, so each worker would fence another 1,024.

**Test.** `cluster-restore.test.ts`: "is delivered after it", "once for each recovery", "has a raised firstNonce", and the expected failure "far above the surviving claims".
`recovery-fence.test.ts`: the two expected failures "with the second nonce".

**Cost.** Each recovery, even without a loss, costs each wallet a round of finality and 2^26 nonces, which other programs find used. On such a chain, a
process queries the last claim's receipt, and cancels again if that is pruned.
