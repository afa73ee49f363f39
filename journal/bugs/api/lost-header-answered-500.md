# `getBlock` answered 500 for a lost header

**Found by** a model tester, on archives that had lost their headers.

**Cause.** The endpoint answered 503 only while the node was restoring history. A node whose headers no peer has is ready.

**Fix.** Every unreadable header is 503 `unavailable`, as in the other queries.

**Test.** The end of `test_archive_with_lost_headers_dates_like_a_producer`.
