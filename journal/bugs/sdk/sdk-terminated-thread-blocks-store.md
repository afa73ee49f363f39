# A terminated worker thread blocks every process of a `FileStore`

**Found by.** A model tester of the clients.

**Symptom.** After `worker.terminate()` during a commit, the thread never exits. Each other worker of the store hangs, beyond its
`timeoutMs`, until the thread's process is killed.

**Cause.** A termination runs no `finally` block, so the thread stops inside `transactionSync` with lmdb's `writingLock` held.
`EnvWrap::cleanupStrayTxns` of lmdb 3.5.12, the latest release, locks that mutex again and never aborts the transaction.

**Fix.** A worker thread never opens LMDB. Its `FileStore` calls a process, which finishes its commit and exits when the thread's channel closes.
The constructor stays synchronous, because a short-lived process checks the store first.

**Cost.** In a worker thread: a process for each open store, two checks of its records, and a round trip for each call.

These prototypes failed:

| Attempt | Result |
|---|---|
| Aborting the transaction in the thread's `exit` handler | The thread and the other process still hang. |
| Committing on a nested thread | It is terminated with its parent, and hangs too. |
| Asynchronous transactions in threads | A termination releases the lock. But a commit takes two nested locks, each on a thread of libuv's pool of four: 2 workers finished, and 8 hung without any termination. Opening a store stays synchronous. |

Refusing worker threads would break programs that never terminate one.

**Test.** `file-store.test.ts`: "a thread that is terminated during a reservation", and "threads that are terminated while they open and commit".
