# After a restore, `--skip-paid` and the first run paid the same rows

**Found by.** A model tester of the payouts.

**Symptom.** A restore lost a running payout's entry. `--skip-paid` completed the file, and the first run then paid 1,036 of 3,000 rows again.

**Cause.** The new batch took other nonces, and those of the lost batch stayed unused.

**Fix.** If `--skip-paid` counts a payment at a row nonce that no entry assigns, it first cancels the unassigned nonces within the file's row count of it, and compares again. That costs a round of finality in this case only.

**Test.** `test_skip_paid_cancels_the_rows_of_a_run_without_an_entry` paid 1,549 of 1,500 rows without the fix.

**Open.** The lost batch's size is unknown, so the range covers it only if the file has not become shorter. Rows still execute without an entry: `test_loss_of_the_entry_fails_the_run`.
