# A backup without any block was complete

**Found by** a model tester of the operator's tools.

**How it showed.** `complete` was true for a holder without `blocks/`, `index/` and `snapshots/`, and for an erased holder with `--previous`.

**Cause.** The role was inferred from those directories, and the previous backup served only for links.

**Fix.** The role comes from `identity`. A dangling link in the data directory, or a final height below that of `--previous`, fails the backup.

**Test.** `test_backup_without_history.py`. **Cost.** A node that is still catching up needs a backup without `--previous`.
