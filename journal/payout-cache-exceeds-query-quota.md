# A wallet's second payout fails under a very small query quota (open)

**Found by** a model tester of the third round of fixes.

**How it shows.** One row fails with `quota_exceeded` at 1 query a second, and takes 55 s at 2. Version 0.2.0 took 0.9 s. Nothing is paid wrongly.

**Cause,** by reading. Each anchor of the cache is verified with a query for headers, which costs as much as a bulk read.

**State.** No fix was tried. The anchors stay, because a cache without them paid twice after a restore.
`test_payout_cache_query_quota.py` is an expected failure.
