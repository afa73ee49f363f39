# A payout reports paid rows after a restore has lost its wallet

**Found by.** A model tester of the payouts.

**Symptom.** The run failed with `unknown_account` and reported 200 applied rows. The ledger had none.

**Cause.** `confirm_results()` keeps the receipts after every query error except `timeout`.

**Open.** No fix was attempted.

**Test.** Expected to fail: `test_run_whose_wallet_is_lost_reports_no_paid_row`.
