# Under a query quota, a large payout failed on every run

**Found by.** A model tester of the clients.

**Symptom.** At 10 queries a second, repeating a paid file of 6,000 rows failed with `quota_exceeded` after 60 s, each time. So did the check of 15,000 recipients at 20.

**Cause.** One bulk query puts the token in debt for minutes. After one at each producer, the client gave up at its timeout, and the next run began again at the first row.

**Fix.** After a bulk query of N accounts or nonces, the client retries a throttled query for up to N seconds, which is the debt under the smallest quota. The scan of
outcomes waits for such queries. Smaller queries were rejected: the client does not know the quota, and sees a debt only after it has asked every producer.

**Test.** `test_payout_query_quota.py` and `ClientQueries.WaitsForTheDebtOfItsOwnBulkQuery`.

**Cost.** If another program exhausts the token meanwhile, the error comes later than `--timeout`.
