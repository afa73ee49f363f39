# A full disk ended a node while it opened its hand-overs

**Found by** a model tester's history checker, in a run with injected ENOSPC: a producer exited with `io_error` instead of waiting for space.

**Cause.** The daemon opens and syncs `handovers` to find its membership slot, outside the handling of a full disk.

**Fix.** That error is handled like one of the node's own start, and the slot is read again afterwards.

**Test.** `test_full_disk_while_the_handovers_open_does_not_end_the_process`.
