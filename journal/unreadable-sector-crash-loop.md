# An unreadable sector ended the producer after every start

**Found by.** A model tester of the core, on version 0.2.0.

**Symptom.** Reads of one sector of an old block failed with `EIO`. The scrub of each start reached it, and the producer exited.

**Cause.** Every failed read was fatal, even of data that peers can restore. Headers, snapshots and the index had the same flaw.

**Fix.** In segment files and snapshots, a failed read is repeated page by page, and a page that fails again reads as zeros. Checksums
and repair then treat it as any corruption. A write that fails on such a page replaces the whole page. Catching the error in the record
log was rejected: a start would have truncated attested blocks as a torn tail. The [index](index-ingestion-read-error.md) is rebuilt.

**Limits.** The node still exits, naming the file, for over 64 bad pages in one file, for a bad end of a block file that no offset
record lists, and for a bad sector in the small files, such as `handovers`.

**Test.** `tests/history/unreadable_page_test.cpp` makes each page of each store unreadable in turn. The tester's script passes. No
real bad disk was tried.

**Cost.** None without a failed read.
