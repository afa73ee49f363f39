# A superseded `--amend` run paid a withdrawn row

**Found by.** A model tester of the clients.

**Symptom.** A run with `--amend` was suspended. A second amendment removed a row and succeeded. The first then resumed, amended the payout back,
and paid that row. Reading the code showed the same for `--retry-failed`, with a row that was cancelled during the run.

**Cause.** Every step of a run applied its options anew, also to changes that were made after the command was given.

**Fix.** A run amends only the file that was the payout's last when it started, and fails with `payout_changed` after any other. A cancellation of a
row that it is sending ends its permission to retry.

**Test.** `test_payout_superseded_run.py`.

**Cost.** Of two concurrent amendments with different files, one fails.
