# A repeated `rotateKey` reinstated a retired key

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** With a new store, repeating the first of two rotations executed it again.

**Cause.** Rotations were not indexed, on the assumption that equal rotations have one effect.

**Fix.** A rotation is tagged and indexed as an opening is. A new rotation back to an earlier key works with the store that made
the first, and with `allowDuplicate` elsewhere.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a repeated rotation does not reinstate a retired key".

**Cost.** Returning to a key that an older version set needs `allowDuplicate`.
