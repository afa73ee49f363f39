# `restore` refused an empty store on its own volume

**Found by** a model tester of the storage.

**How it showed.** With `blocks/` as a link to an empty directory, `restore` failed with `data_directory_not_empty`. So did a mount point.

**Cause.** Any entry counted as content, and the files were staged in one directory, from which a rename cannot reach another volume.

**Fix.** `blocks/`, `headers/`, `index/` and `snapshots/` may exist if they hold nothing but `lost+found`. Each gets its own `restore.tmp`,
which `backup` leaves out.

**Test.** `test_restore_keeps_stores_on_their_volumes`, which also repeats an interrupted restore. **Cost.** None.
