# A transient read error in the only snapshot halted the chain

**Found by** a model tester of the fixes. It is a regression of [skipping unreadable snapshots](unreadable-sector-crash-loop.md).

**Symptom.** An early block was lost, and each snapshot above it was unreadable for 6 s at its holder's start. No block became final until a manual restart.

**Cause.** `SnapshotSync` treated `io_error` as a permanent rejection, and the node no longer exited.

**Fix.** An unreadable snapshot is neither loaded, served nor removed until a background read of the whole file succeeds. That read is repeated
every 10 s unless a newer snapshot is served. Repeating the load instead would discard the replayed state each time.

**Test.** `test_only_snapshot_loads_after_a_transient_read_error` failed without the fix.
