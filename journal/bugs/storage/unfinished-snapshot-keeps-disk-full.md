# A holder's own unfinished snapshot kept its disk full

**Found by.** A model tester of the operator's tools, on version 0.3.0.

**Symptom.** A holder reported `disk_full` with 12 MiB free, beside a temporary snapshot of 161 MiB. A restart did not help.

**Cause.** The check of free space halted the node before a write failed. Only a failed write or the loading of the state removed temporary
files, and no state is loaded while the disk is full.

**Fix.** Every wait for disk space now begins by removing unfinished snapshots and the page files that no snapshot lists, on holders and replicas.
A destructor of the writer would have missed a killed process, and the page files.

**Test.** `test_unfinished_snapshot_does_not_keep_the_disk_full`.

**Cost.** None.
