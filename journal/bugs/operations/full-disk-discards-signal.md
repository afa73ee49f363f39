# A full disk just before SIGTERM discarded the signal

**Found by** a model tester of the fixes.

**Symptom.** With SIGTERM up to 8 ms after the disk filled, 10 of 47 processes survived, and were ready again once space returned.

**Cause.** Asio caught the signal while the failed host joined its threads, and never ran its handler. The [earlier fix](../storage/full-disk-cancels-stop.md) relied on that handler.

**Fix.** A `StopSignalRecorder` has its own Asio context. `run_node` polls it after an I/O error and before any other restart. In the tester's script, all 66 processes
with the fault then exited with 0.

**Test.** `test_full_disk_just_before_the_signal_ends_the_process` failed without the fix.
