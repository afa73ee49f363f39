# An unreadable `pruned-height` failed a whole backup

**Found by** a model tester of the operator's tools.

**Cause.** The backup recognized the file by its header, and that read threw. The test of every file ran on a producer that had pruned nothing.

**Fix.** The backup knows the file by its name, and lists it in `unreadable_files`.

**Test.** The backup case of `test_pruned_times.py`.
