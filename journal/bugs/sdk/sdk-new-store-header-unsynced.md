# A power loss could leave a new `FileStore` unopenable

**Found by.** A model tester of the clients.

**Symptom.** With the header of `data.mdb` zeroed, to emulate a power loss before the first commit, each start threw a raw `MDB_INVALID`.

**Cause.** The constructor synced the directory entry, but not the file.

**Fix.** It syncs the file first. A zeroed header gives `store_invalid`, which names the remedy. It is not replaced automatically, because it can be that of a used store.

**Test.** `file-store.test.ts`: "syncs its data file" and "a power loss has zeroed".
