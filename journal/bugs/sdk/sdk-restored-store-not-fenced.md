# A restored store or a snapshot counted as its original

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** After a restore in place, or a copy to a new volume with an equal inode number, keys that were in flight were paid
twice.

**Cause.** A stored claim was trusted if the inode number was unchanged.

**Fix.** No claim from before the start of the process is trusted. See [the wallet's invariants](sdk-wallet-invariants.md).

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a snapshot with the original's instanceId", and "processes that keep
starting on one store".

**Cost.** Two `cancel_nonces` transactions before the first new payment of a process, whose nonces begin at a new multiple of
65,536.
