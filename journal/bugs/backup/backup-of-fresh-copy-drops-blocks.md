# The backup of a fresh copy of a disk dropped attested blocks

**Found by** a model tester of the [previous fix](backup-after-power-loss-drops-blocks.md), whose author had predicted it. It copied the files that a power loss leaves with `cp -r`, and backed them up at once.
In 2 of 2 runs the backup was `complete`, and a recovery from it locked height 2 and lost the payment of height 4. A backup that started 5 s later kept it.

**Cause.** The modification time of `final-certificate` decided whether a block without an offset was still in sync, and so could be cut off.

**Fix.** No block that is stored when the wait for the log's end starts is ever cut off. The backup waits until the offset file lists it, and then awaits its certificate.
If the wait ends first, the backup keeps all blocks. The modification time now only bounds the wait.

**Tests.** `CertifiedEndTest.BackupKeepsBlocksWithoutOffsetsDespiteARecentCertificate` and `BlockWhoseSyncHasNotEndedIsAwaited` failed without the fix.
The second replaces `BlockWhoseSyncHasNotEndedIsOmitted`, which asserted the bug: its source never finished the sync, and so had the same files as the copied disk. Both require a backup without an uncertified block.

**Cost.** The backup of a running holder can wait for one more sync and certificate, and that of a fresh copy for 5 s. If a holder's sync stalls until it has had no certificate for 5 s, or for 60 s, the backup keeps uncertified blocks.
