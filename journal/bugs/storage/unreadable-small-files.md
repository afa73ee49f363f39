# An unreadable small file stopped a node at every start

Found by a model tester of the storage, in 0.3.0.

**Symptom.** With a read error in `headers/pruned-height` or `evidence/invalid-batch-*`, the node exited at every start. With a flipped bit in the same file, it started.

**Cause.** Each reader decided by itself whether to catch an `IoError`, and these did not.

**Fix.** `read_repairable_value_file` treats an unreadable file like a corrupt one. It replaces three separate handlers, and now also serves both pruned heights, the pending header records and the registrar index.
The start ids and the final certificate keep the strict reader: they have mirrors, and must not be mistaken for absent. Unreadable evidence is ignored, and replaced by the next.

**Test.** `test_files_that_can_be_lost`, which failed without the fix. It also found a second reader of the pruned height, in the scan for the final height. The tester's script passes.

**Cost.** None.
