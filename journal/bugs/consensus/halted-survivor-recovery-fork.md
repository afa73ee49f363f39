# A survivor with a full disk counted as empty in a recovery

Found by a model tester of the recovery and backup fixes.

**Symptom.** A holder that had joined after the backups reported `disk_full`. It passed `recovery draft --status-urls`, and the recovery replaced its final blocks.

**Cause.** A halted node's status has no heights or epochs, and the draft read an absent field as 0.

**Fix.** Every producer and validator that has read its disk reports `stored_final_height`, even if it is 0. A status without it fails the draft with `not_ready`.

**Test.** `test_halted_survivor_stops_the_recovery`, with `data_deleted`, which needs no privileges.

**Cost.** Such a node must get space or be restarted before a recovery.
