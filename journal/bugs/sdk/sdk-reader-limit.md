# Only 126 processes could share a store

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** The 127th got `MDB_READERS_FULL`.

**Cause.** `FileStore` kept LMDB's default number of reader slots.

**Fix.** It has 4,000, which the README states.

**Test.** `sdk/test/file-store.test.ts`: "more readers than LMDB's default".

**Cost.** A lock file of 256 KB.
