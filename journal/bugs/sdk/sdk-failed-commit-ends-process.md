# A failed commit of the store ended the process

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** With a full disk, the process exited from an unhandled rejection although the caller caught the error of `pay`.

**Cause.** The asynchronous transactions of `lmdb` also reject internal promises.

**Fix.** `FileStore` commits synchronously, so a failure is one exception.

**Test.** `sdk/test/file-store.test.ts`: "a commit that cannot be written".

**Cost.** The event loop waits for the write lock and the sync.
