# After a restore, `--skip-paid` with a shorter file cancels too few nonces

**Found by.** A model tester of the payouts.

**Symptom.** `--skip-paid` paid 300 of the 3,000 rows of a run whose entry a restore had lost. That run then paid 208 of them again.

**Cause.** `compute_lost_batch_nonces()` takes the current file's row count for the size of the lost batch.

**Fix.** The [verification of each new connection](payout-entry-resent-after-restore.md) stops the first run, and the cancellation is deleted.

**Test.** Failed without the fix: `test_skip_paid_with_a_shorter_file_pays_no_row_twice`.
