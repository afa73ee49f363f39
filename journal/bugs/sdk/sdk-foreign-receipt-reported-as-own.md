# Another program's equal transfer was reported as the key's payment

**Found by.** A model's reading of the SDK's README, which stated it. The tests below reproduce it on 0.2.0.

**Symptom.** Another program sent an equal transfer with a nonce that the store had reserved. `pay` returned that receipt for 1
key in 65,536, and always for a reservation of 0.1.0.

**Cause.** A 16-bit tag in the expiry height was the only evidence, and 0.1.0 had none.

**Fix.** The store records the hash of such a transaction before it is sent, and any other receipt is a `possible_duplicate`. A
wider tag was rejected, because the transaction would never expire. For a reservation of 0.1.0, the wallet signs the receipt's
transaction again and compares the signatures, which exposes the randomized ones of the `proofledger` command. Two cases have no
fix. A transaction that is byte-identical to the store's is the same transaction. And older versions did not store what they
signed: if a deterministic signer uses the nonce of an interrupted payment of 0.1.0 for an equal transfer, the store and the
ledger are exactly as if the SDK had sent it. An interrupted payment of 0.2.0 keeps its 16-bit check.

An expiry height that is higher than the SDK could have chosen exposes another program too. What remains is a transaction with the very bytes
that the old SDK could have signed. Refusing it would refuse every finished payment of an old store with a caller's reference, since
those stores record a sent and an unsent reservation alike. That case is open. A prototype that refused it
passed the expected failure, and gave `possible_duplicate` for the store's own finished payment in both "each key is paid once" cases of 0.1.0. No rule can pass all
three: the store, the signer and the ledger have the same bytes whichever program sent the transaction, and the required answers differ.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "another program's equal transfer". `old-stores.test.ts` has the cases of
0.1.0, the last as an expected failure.

**Cost.** One more commit for a batch with custom references.
