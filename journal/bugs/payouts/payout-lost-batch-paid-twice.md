# After a restore, `--skip-paid` and the first run paid the same rows

**Found by.** A model tester of the payouts.

**Symptom.** A restore lost a running payout's entry. `--skip-paid` completed the file, and the first run then paid 1,036 of 3,000 rows again.

**Cause.** The new batch took other nonces, and those of the lost batch stayed unused.

**Fix.** If `--skip-paid` counts a payment at a row nonce that no entry assigns, it first cancels the unassigned nonces within the file's row count of it, and compares again. That costs a round of finality in this case only.

**Test.** `test_skip_paid_cancels_the_rows_of_a_run_without_an_entry` paid 1,549 of 1,500 rows without the fix.

**Superseded.** The cancellation missed shorter files and batches without a payment, and cancelled rows of other payouts. The [verification of each new connection](payout-entry-resent-after-restore.md) replaces it. The test is now `test_run_without_an_entry_pays_no_row_after_skip_paid`.
