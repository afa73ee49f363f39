# `--check` accepted configurations that cannot start

**Found by** a model tester of other ledgers' incidents. After seven kinds of mistake, `cluster restart` stopped a healthy producer, which then failed to start.

**Cause.** `--check` returned before the producer validated its settings, or opened the token registry, the genesis accounts and the log.

**Fix.** `--check` and `--install` call the functions that a start uses for the first three, and `--check` tests that the log and the data directory are writable.
As at a start, the genesis accounts are read only if the node has no snapshot. No address is bound, because the running node has them.

**Test.** `test_check_refuses_what_the_start_refuses`.
