# A wallet's second payout failed under a very small query quota

**Found by** a model tester of the third round of fixes.

**How it showed.** One row failed with `quota_exceeded` at 1 query a second, and took 55 s at 2. Nothing was paid wrongly.

**Cause.** Each anchor of the cache was created and verified with a query for headers, which costs about 100 units.

**Fix.** An anchor is now the block of one of the wallet's own transactions. Its receipt has the header, and costs one unit. The query for
headers remains for an anchor whose receipt is missing or in another block, as after a restore. Taking the header from an account proof was
rejected: that makes only the creation cheap.

**Test.** `test_payout_cache_query_quota.py`, at 1 and 2 queries a second. `test_payout_cache.py` still covers the restore.

**Cost.** The cache is rebuilt once. Cosigned legs are cached only up to the wallet's latest known transaction, so a refused or dry run does not
shorten the next scan.
