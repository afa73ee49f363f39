# The backup of a holder that had lost power dropped attested blocks

**Found by** a model tester of the storage fixes. It gave a stopped holder the files that a power loss leaves: a payment's block, without its offset and its header.
The backup was `complete`, and had 8 of the 20 KiB of blocks. A recovery from it locked height 2, and lost the payment of height 4. With the offsets, it locked height 4.

**Cause.** The [fix for a block in sync](block-in-sync-ends-backup.md) ended the log at the last listed block. A holder attests after the sync of the block file, but syncs the offset file only every 64 MiB.

**Fix.** Only a holder with a certificate of the last 5 s loses its unlisted blocks. Any other backup has the whole file, as in 0.3.0.

**Test.** `CertifiedEndTest.BackupAfterAPowerLossKeepsBlocksWithoutOffsets` failed without the fix. With it, the tester's recovery keeps the payment.

**Cost.** The backup of an idle holder can end with a block that was in sync, without its certificate. A copy of a disk that resets modification times looked like a running holder for 5 s, until a [later fix](backup-of-fresh-copy-drops-blocks.md).
