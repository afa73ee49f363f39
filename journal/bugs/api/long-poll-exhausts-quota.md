# One long poll blocked all reads of its token

A model tester of the API fixes polled a quiet account for 25 s beside a load. The token then got 429 for 74 s.

**Cause.** The poll requested a whole page for each block, and the later queries of a request were charged without a limit on the debt.

**Fix.** The quota applies to every query again, and the later ones of an HTTP request wait for it. Under a quota, a waiting poll asks
for one entry without a receipt, at no more than a quarter of the rate, and requests the page only once there is one.

**Tests.** `test_long_poll_leaves_its_token_a_quota`, `test_later_query_of_a_request_waits_for_the_quota` and
`IngressAccessTest.QuotaLimitsTheLaterQueriesOfAnHttpRequest`.

**Cost.** A large request takes as long as its quota requires. A poll notices an entry up to 4 s divided by the quota later.

The tester also suspected that a quiet account's stream ignores `timeout_ms` on a long chain. By reading, it does not:
`read_account_page` uses the index, and has no limit on the blocks that one query covers.
