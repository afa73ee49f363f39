# Open: a disk that has just stalled counts as a copy in a removal

**Found by** a model tester of the nodes. A holder's disk stalled under 2 s before another holder was removed, which left a final block on two members.

**Cause.** The guard judges by heartbeats, and cannot tell a stall that short from the usual lag.

**Not attempted.** The last block of an epoch could need three custody signers that stay. Validators verify custody, so that changes their rules.

**Test.** `HolderRemovalTest.HolderWhoseDiskHasJustStalledIsNoCopy` is expected to fail.
