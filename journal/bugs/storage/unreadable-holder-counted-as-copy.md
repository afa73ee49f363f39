# A holder that could not read any block stayed ready

**Found by** a model tester of the storage. No release had this bug.

**How it showed.** Every read of a holder's blocks failed with `EIO`. It stayed ready, kept attesting, and `diagnose` said `healthy`.

**Cause.** Since [an unreadable block is fetched again](unreadable-sector-crash-loop.md), no failed read of a block stopped the node. The
repair appended a copy and counted it as stored without reading it, again and again.

**Fix.** While any block is unreadable, each appended block is evicted from the page cache and read back before it counts as stored. If that
fails, or a repaired block later fails a read, the node exits. A single bad sector is still repaired.

**Tests.** `test_holder_that_cannot_read_new_blocks_exits`, `UnreadableAppendAfterAFailedReadIsFatal`, `PageCacheHidesNoUnreadableAppend` and
`FailedReadOfARepairedBlockIsFatal`.

**Cost.** One disk read for each appended block until the repair. A transient error on a repaired block stops the node, as in 0.2.0.
Until some read fails, which the scrub ensures, the holder still counts as a copy.
