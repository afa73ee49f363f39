# A payout under two quotas ends long after its last row

**Found by.** A model tester of the payouts.

**Symptom.** Under a submission and a query quota, 1,200 rows took 97 s instead of 35 s. An outage or the token's expiry in that interval failed a fully paid run.

**Cause.** A regression of the [check of every receipt's block](payout-lost-receipts-reported.md): `reverify_anchors()` sends one sequential query for each block, and the submission quota spreads the rows over many blocks.

**Fix.** The [verification of each new connection](payout-entry-resent-after-restore.md) replaces that check. It sends no query if the run has not reconnected.

**Test.** Failed without the fix: `test_run_under_both_quotas_ends_after_its_last_row`.
