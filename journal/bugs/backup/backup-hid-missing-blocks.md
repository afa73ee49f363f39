# A backup that lacked most blocks reported none missing

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** The backup of a holder that was still fetching its history had `missing_block_segments: 0`, and lacked 338 of 411 final blocks.

**Cause.** The count used only file names.

**Fix.** `backup`, `restore` and `--verify-only` read the copied records, one segment at a time, and look for the block of each final header.
They report the final height, the epoch, everything missing, and `complete`. The manifest is unchanged, so older backups get the same
report. An incomplete backup still succeeds: that of a sharding holder always is one, and that of a damaged disk may be the last copy.

**Tests.** `test_missing_blocks_are_counted` and `test_missing_handover_is_counted` in `tests/cluster/test_backup_content.py`.

**Cost.** Each of the three commands reads the backup once more.
