# A full disk ended a node while its outcome index opened

**Found by** a model tester of the fixes.

**Symptom.** With ENOSPC at a sync of the opening index, as under a quota, a producer exited with 1 instead of reporting `disk_full`.

**Cause.** `index_open_failed` is a `Result`, and only an `IoError` was checked for lack of space.

**Fix.** `run_node_or_halt` checks that error too.

**Test.** `test_full_disk_while_the_index_opens_does_not_end_the_process` failed without the fix.
