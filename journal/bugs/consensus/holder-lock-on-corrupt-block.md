# Holders stayed locked on a corrupt block through every recovery

**Found by** a model tester of the core. Only the holders had locked two unfinalized blocks, and one bit of either block was flipped on every holder. Two signed
recoveries changed nothing, although every final block was intact.

**Cause.** A recovery [releases a lock on a lost block](holder-lock-on-lost-block.md), but a block counted as stored if the offset file listed it. Its ancestors were not checked.

**Fix.** The holder reads the locked block and its ancestors, down to the recovery's lock or its own final height, on a job queue. It releases the lock if a read fails
and the locked block has not changed meanwhile. The recovery must still be newer than the record.

**Cost.** As with a missing block, such a lock no longer protects a final block without a receipt from a recovery that lacks witnesses. A read error counts as a loss.

**Tests.** `HolderLockTest.RecoveryReleasesALockOnACorruptBlock` and `RecoveryReleasesALockOnABlockWithACorruptParent`.
