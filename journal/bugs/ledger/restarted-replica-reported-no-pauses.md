# A restarted replica reported `recovery_time_offset_ms` 0

**Found by** a model tester of rules version 4, before its release.

**Symptom.** Until its next final block, and so throughout a halt, a restarted replica reported 0. Its explorer then showed a key recovery as due earlier by every pause since the genesis.

**Cause.** The replica knew only the descriptors of the blocks that its process had finalized, and used 0 for "unknown". A holder did the same until it had read its finalized block.

**Fix.** A node reports the number only from the descriptor of its finalized block, which a replica now reads at its start. Otherwise the status omits it, and the explorer shows only the due height.

**Test.** `RecoveryDueTimeTest` in `test_controls.py` restarts the replica without the holders. It failed without the fix.

**Cost.** One block read at a replica's start.
