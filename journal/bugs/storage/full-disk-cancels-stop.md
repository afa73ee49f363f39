# A full disk during the drain cancelled SIGTERM

**Found by** a model tester of the fixes.

**Symptom.** A producer logged "stopping on signal 15", waited for free space, and became ready again.

**Cause.** The `IoError` left `run_node`, which alone knew of the signal, and its caller started a halted node. A deleted directory took the same path.

**Fix.** After a stop signal, `run_node` logs an `IoError` and reports a stop. It also restores the immediate exit on a signal before it destroys a failed node.

**Test.** `test_full_disk_during_the_drain_ends_the_process` failed without the fix.
