# Each SDK restart added minutes to a payout under a query quota

**Found by** a model tester of the clients.

**Symptom.** At 10 queries a second, a payout of one row took 103 s after one restart of an SDK process, and over 240 s after three.

**Cause.** `Wallet::scan_transactions` queried 8,192 nonces of each fence, although one receipt covers them all, and a quota counts nonces. [The SDK](../sdk/sdk-fence-exhausts-quota.md) had the same mistake.

**Fix.** In an interval of over 8,192 used nonces, a query has four nonces for each transaction that the previous one found, and at least 16. Shorter intervals are queried whole,
as before, also if one cancellation covers them.

**Test.** `test_wide_cancellations_do_not_exhaust_the_quota`.

**Cost.** Up to five more round trips for a long run of payments. A fence that directly follows over about 1,400 payments still wastes thousands of queries.
