# The failure benchmark said `ok` when it missed a target

**Found by** a model that reviewed the tests for checks that cannot fail.

**Cause.** `ok` and the exit code covered only the assertions and the audit.

**Fix.** Those are now `correct`, and `ok` also needs an empty `missed_targets`. The script is a measuring tool, and has no test of its own.
