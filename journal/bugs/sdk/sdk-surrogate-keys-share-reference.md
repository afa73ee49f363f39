# Keys that differ in an unpaired surrogate shared a receipt

**Found by.** A model tester of the SDK saw it once on 0.2.0. The test below reproduces it.

**Symptom.** With a second store, one key returned the other's receipt and was not paid.

**Cause.** The default reference hashes the key's UTF-8, in which every unpaired surrogate becomes U+FFFD.

**Fix.** Such keys, and those with U+FFFD, are treated as if they had a custom reference. Refusing them would strand interrupted
payments, and another hash would pay old keys again.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "keys that differ in an unpaired surrogate".

**Cost.** With another store, such a key gets `possible_duplicate` instead of its outcome.
