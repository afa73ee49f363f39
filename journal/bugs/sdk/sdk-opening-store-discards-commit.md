# Opening a `FileStore` discarded a commit of another process

**Found by.** A model tester of the SDK.

**Symptom.** While workers paid from a `FileStore`, another process opened it. A confirmed reservation was lost, its nonce was given out again, and later
commits failed with `MDB_BAD_TXN` or crashed. Version 0.2.0 has the same lmdb and the same call, and its workers crashed in the tester's run too.

**Cause.** In lmdb 3.5.12, the newest release, `mdb_env_open2` reads the meta page, maps the file, and then stores that page's transaction id in the shared lock file,
without the write lock. After a commit in between, the next writer starts from the previous meta page.

**Fix.** A second LMDB environment, `mutex.mdb`, is a mutex between processes. Its write lock is held to open the database and to commit. Nothing is committed to it,
so the race cannot harm it, and the death of a process releases it. Node.js has no file lock, and a lock directory would need a rule for stale owners.

**Test.** `file-store.test.ts`, "a process that is preempted while it opens a store", stops and resumes an opener with signals. It depends on timing, and failed in four of five runs without the fix.

**Cost.** Two more files, a sync at each opening, and an empty transaction around each commit. Earlier versions do not take the mutex, so their workers must be stopped first.
