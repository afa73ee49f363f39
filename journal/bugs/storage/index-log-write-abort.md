# A failed write to RocksDB's text log aborted the producer

**Found by.** A model tester of the storage, on version 0.2.0.

**Symptom.** One `EIO` or `ENOSPC` on `index/LOG` later ended the producer with SIGABRT, and named no cause.

**Cause.** In Debian's build, RocksDB's file writer asserts on any use after an error, and its logger keeps using it.

**Fix.** The index gives RocksDB a logger that discards its messages. Failures still arrive as statuses, which the producer logs.

**Test.** `IndexCreatesNoTextLog`, and `FailedAccessTest` for every other write. The tester's script now fails in its
set-up, since nothing writes that file.

**Cost.** RocksDB's compaction statistics are no longer recorded. Old `LOG` files stay, and can be deleted.
