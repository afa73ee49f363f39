# A disconnection failed a payout under a small query quota

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** With 1 query a second and one disconnection, 2 of 9 payouts failed with `quota_exceeded`. None of 9 failed in an earlier build, and neither of 2 without a disconnection.
With periodic disconnections, neither of 2 finished within 100 s, and both did in the earlier build.

**Cause.** The [verification of account proofs](payout-compared-blocks-lost.md) sent one query for headers for each lost connection. Each left a debt of 100 s at another producer,
and the client waited only for the debts of other bulk queries.

**Fix.** One answer now serves all heights that it contains, and the client waits for its debt, also if the answer was lost. The test for an uninterrupted connection no longer waits for one producer.

**Test.** `test_payout_reconnection.py` and `ClientQueries.WaitsForTheDebtOfItsOwnHeadersQuery` fail without the fix. In the original case, 3 of 6 payouts failed without it, and none of 6 with it.

**Open.** Each loss of all connections can still cost 100 queries, so repeated ones exhaust a quota of 1 query a second at every producer. With a loss every 5 s, one payout took 35 s, and
one had not finished after 100 s. With a loss every 1.5 s, one had not finished after 100 s, and one failed with `timeout`. A fix needs a cheaper query for a few headers.
`VerificationAfterADisconnectionFitsASmallQuota` is an expected failure. It measures the cost of one loss, because the stall itself depends on timing.
