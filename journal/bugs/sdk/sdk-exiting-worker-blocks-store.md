# A worker that exited blocked every worker of its store

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** `process.exit` during a reservation never returned, and the process kept LMDB's write lock.

**Cause.** An asynchronous transaction holds the lock on a pool thread while it waits for the main thread, which joins that pool
at exit.

**Fix.** `FileStore` commits synchronously.

**Test.** `sdk/test/file-store.test.ts`: "a process that exits during a reservation".

**Cost.** The event loop waits for the write lock and the sync.
