# `allowDuplicate` repeated a key of 0.1.0 after a change of signer

**Found by.** A model, in an earlier round of fixes; the README listed it.

**Symptom.** A key with a caller's reference was paid by version 0.1.0 with a randomized signer. With a deterministic signer it got
`possible_duplicate`, and with `allowDuplicate` it was paid again.

**Cause.** A signature that the current signer [does not reproduce](sdk-foreign-receipt-reported-as-own.md) counted as proof of another
program, which freed the key for a second nonce. It proves only another signer.

**Fix.** The key's own payment and an equal one of the `transfer` command leave the same store and the same receipt. Returning the receipt would call an
unpaid request paid in the second case, and a new nonce pays twice in the first. So the key keeps its nonce and gets `possible_duplicate`,
whatever `allowDuplicate` is. `getStatus` throws the same.

**Test.** `old-stores.test.ts`: "allowDuplicate does not repeat a payment by a randomized signer". Its expected failure had demanded the receipt.

**Cost.** If the transaction was another program's and both are intended, the caller needs a new key.
