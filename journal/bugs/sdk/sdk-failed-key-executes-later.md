# A failed key executed with a new store

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** A key with a custom reference got `insufficient_funds`. Repeated with a new store after the wallet was funded, it was
applied.

**Cause.** Only applied operations were indexed.

**Fix.** Failed ones are indexed too, and match as `possible_duplicate`. Matching only the key's tag was rejected, because 0.1.0
signed no tag.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a failed key does not execute".

**Cost.** A new key with the fields of another store's failed payment needs `allowDuplicate`.
