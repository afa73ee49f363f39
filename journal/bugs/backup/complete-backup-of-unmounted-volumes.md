# A backup of empty mount points was complete

**Found by** a model tester of the storage.

**How it showed.** `blocks/`, `headers/` and `snapshots/` were mount points whose volumes were not mounted. `backup` reported `complete` with
`final_height` 0, which tells the operator that an older backup may be deleted.

**Cause.** `complete` meant that nothing is missing up to the final height, and all evidence of that height was on those volumes. The
[earlier fix](complete-backup-without-history.md) covered only dangling links and `--previous`.

**Fix.** A backup without a final height is never complete. If any store shows a height, the other stores are compared with it as before.

**Test.** `test_holder_with_empty_mount_points_is_incomplete`. **Cost.** A backup from before the first final block is not complete either.
