# The repeat of a paid correction was `rejected` while no archive answered

**Found by** a model tester of the clients and connectors, on real processes, before release 0.4.0.

**Symptom.** The producers had pruned a payment of `transfer --replace-attempt 0`, and the client reached no archive. The repeat of that command had the status `rejected`. That of a plain transfer had `timeout`.

**Cause.** A correction looks its key up before it submits. The look-up failed with `pruned`, and every error that is not transient became `rejected`.

**Fix.** `pruned` has the status `timeout`: the key is used, and a retry that reaches an archive gets its outcome.

**Test.** `test_pruned_history_is_served_by_archives` now repeats a correction without archives, and failed there without the fix.

**Cost.** The test waits for one more query timeout.
