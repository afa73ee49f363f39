# No backup was complete after a block had been repaired

**Found by** a model tester of the storage.

**How it showed.** After a holder had repaired a block, every `backup` failed with `EIO` (a bad sector) or listed the block file as corrupt
(a flipped bit), although the holder had every block.

**Cause.** A repair appends a copy and leaves the damaged record in the file. The backup read and judged every byte.

**Fix.** An unreadable page of a block file is copied as zeros, and the file is listed in `unreadable_files`. A block file counts as corrupt
if the last offset that its offset file lists for some block has no intact record; a repaired block no longer makes it so. Only the
copy has zeros, so the [loss of an earlier attempt](../storage/failed-read-destroyed-blocks.md) cannot recur, and no later backup links to it.

**The file header.** If the first page is unreadable, the copy gets a new header. That header's format version was inferred from the first
record alone, which is in the same page, so a segment of 0.1.0 would have lost all its blocks, also on a node whose first page was zeroed.
Any intact record now decides it.

**Tests.** The three `test_backup_is_complete_*` of `test_backup_disk_faults.py`, and `ZeroedFirstPageKeepsAnOldFormatVersion`.

Other files, and damage that no node repairs, [followed later](backup-unrepaired-damage.md).
