# Replacing a store's `data.mdb` crashed its running worker

**Found by.** A model tester of the payouts and the SDK.

**Symptom.** A backup was renamed over `data.mdb`, and a second worker started. The first one ended with SIGSEGV or `MDB_BAD_TXN`. No key was paid twice.

**Cause.** The two processes had different data files and one lock file, which holds the id of the last transaction.

**Fix.** Before each access, `FileStore` throws `store_invalid` if its directory has another data file and the same lock file. A lock file for each data file was
rejected, since a worker of an earlier version would then write under another lock.

**Test.** `file-store.test.ts`: "once its data file is replaced".

**Cost.** One `stat` for each access. The running worker must restart. An access that has begun before the replacement is not protected.
