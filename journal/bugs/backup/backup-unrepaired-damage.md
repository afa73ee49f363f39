# Damage failed a backup, or kept it incomplete for good

**Found by** a model developer, who read the code after [an earlier fix](backup-after-block-repair.md). Each case was then reproduced.

**How it showed.** With an unreadable sector in any file but a block file, `backup` exited with `EIO` and left nothing to restore. With a flipped
bit in an abandoned fork or in padding, every backup was incomplete, because no node reads or repairs those bytes.

**Fix.** An unreadable page of any file is copied as filler. Outside block files that is `0xFF`, since zeros would pass for padding, and the file is
reported as corrupt. A block file with an intact header and offset file is judged by its listed records alone, without those that are pruned or
that have lost to another final block.

**Tests.** `test_unreadable_page_of_any_file_is_reported` also restores and starts each such backup. `test_corrupt_padding_leaves_the_backup_complete`
and `BackupInventoryTest`.

At first, [`restore` missed some of these files](restore-of-unreadable-files.md).
