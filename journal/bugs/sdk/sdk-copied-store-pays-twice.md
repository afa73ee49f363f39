# A copied store paid a key twice

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** A copy called `getStatus` while the original had a gap. The original then paid a key in that gap, and the copy paid
it again.

**Cause.** The next nonce was also the import cursor, so an import passed unused nonces for good.

**Fix.** The store keeps the set of imported nonces, apart from the next nonce. See [the wallet's
invariants](sdk-wallet-invariants.md).

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a copy finds what the original paid in a gap". `old-stores.test.ts` has
such a copy of 0.2.0.

**Cost.** More records in the store, and two account proofs for each batch.
