# A terminated worker thread blocks every process of a `FileStore`

**Found by.** A model tester of the clients.

**Symptom.** After `worker.terminate()` during a commit, the thread never exits. Each other worker of the store hangs, beyond its
`timeoutMs`, until the thread's process is killed.

**Cause.** A termination runs no `finally` block, so the thread stops inside `transactionSync` with lmdb's `writingLock` held.
`EnvWrap::cleanupStrayTxns` of lmdb 3.5.12, the latest release, locks that mutex again and never aborts the transaction.

**Open.** These prototypes failed:

| Attempt | Result |
|---|---|
| Aborting the transaction in the thread's `exit` handler | The thread and the other process still hang. |
| Committing on a nested thread | It is terminated with its parent, and hangs too. |
| Asynchronous transactions in threads | A termination releases the lock. But a commit takes two nested locks, each on a thread of libuv's pool of four: 2 workers finished, and 8 hung without any termination. Opening a store stays synchronous. |

Refusing worker threads would break programs that never terminate one. A child process for each store of a thread was not tried.

**Test.** `file-store.test.ts`: "a thread that is terminated during a reservation", an expected failure.
