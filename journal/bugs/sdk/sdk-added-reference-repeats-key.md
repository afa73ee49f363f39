# A key paid again with an added reference after its store was replaced

**Found by.** A model tester of the clients.

**Symptom.** A key was paid with the default reference. With a new store, the same key with a `reference` paid again.

**Cause.** The wallet looked up the key's hash among the imported receipts only if the request had that reference.

**Fix.** Every request looks it up first, also with `allowDuplicate`. Other fields give `idempotency_conflict`.

**Test.** `other-stores.test.ts`: "is refused with a reference or another operation".
