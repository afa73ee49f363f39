# A payout reports paid rows after a restore has lost its wallet

**Found by.** A model tester of the payouts.

**Symptom.** The run failed with `unknown_account` and reported 200 applied rows. The ledger had none.

**Cause.** `confirm_results()` keeps the receipts after every query error except `timeout`.

**Fix.** Every exit of a run passes through the [verification of each new connection](payout-entry-resent-after-restore.md), for which `unknown_account` is a `chain_mismatch`.

**Test.** Failed without the fix: `test_run_whose_wallet_is_lost_reports_no_paid_row`.
