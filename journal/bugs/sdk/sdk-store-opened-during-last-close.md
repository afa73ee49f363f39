# A `FileStore` could not be opened after an opening overlapped its last close

**Found by.** The model that fixed the [discarded commit](sdk-opening-store-discards-commit.md), from LMDB's source and a stress test.

**Symptom.** `new FileStore` threw `Invalid argument: No transaction to renew`, and so did every later opening in any process, until the first failing process exited. No data was lost.

**Cause.** The last process to close an environment destroys its mutexes under an exclusive file lock. A process that waits for the shared lock meanwhile assumes that they
are initialized. After the failure, lmdb's `open` leaves the environment open, so no later process gets the exclusive lock and initializes them.

**Fix.** `openEnvironment` closes the environment after a failure, and retries `EINVAL` with a random delay for up to 30 s.

**Test.** `file-store.test.ts`, "a store opens while its last other process closes it". It depends on timing, and failed in one of two runs without the fix.

**Cost.** lmdb prints a line to standard error for each failed attempt.
