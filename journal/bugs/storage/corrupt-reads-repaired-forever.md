# A holder whose block reads were all corrupt stayed ready

**Found by** a model tester of the nodes, who flipped a bit in every read of one holder's block files.

**How it showed.** The holder repaired blocks forever and stayed ready, and `diagnose` said `healthy`.

**Cause.** The [read-back of a new copy](unreadable-holder-counted-as-copy.md) followed only an `io_error`, not a failed checksum.

**Fix.** The new copy of a corrupt block is evicted from the page cache and read back too. If that fails, the node exits. A block that
becomes corrupt again later is still repaired.

**Test.** `CorruptReadOfARepairCopyIsFatal`.

**Cost.** One disk read for each block of an append that has a repair. Until its first repair, the holder still counts as a copy.
