# Overlapping additions admitted a dead member

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** Of two simultaneous `cluster add` commands, the second stopped the first one's node and renamed its key, which was then admitted.

**Cause.** Both drafted for one epoch and chose the same vacant slot. No lock covered a whole change.

**Fix.** `cluster add` and `cluster remove` hold one lock from before they read the epoch until they end.

**Test.** `test_overlapping_additions_run_in_turn` in `tests/cluster/test_unsafe_changes.py`.

**Cost.** The second command waits for the first.
