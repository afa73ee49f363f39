# A transfer that 0.2.0 had counted for January counted for February too

**Found by.** A model tester of the operator's tools.

**Symptom.** `--after 2027-01 --skip-paid` reported February's salary as paid, by the transfer that had replaced January's failed row.

**Cause.** Only the selected payout was examined for [unrecorded skips](payout-old-skipped-rows.md), so the transfer seemed uncounted.

**Fix.** `--skip-paid` refuses a transfer that precedes another payout's batch which may have skipped rows. Since 0.2.0 could
[skip without an entry](payout-old-skip-without-entry.md), it also refuses one that may equal an unpaid row of another payout's last, old batch,
unless it follows the wallet's first entry after the upgrade. An unamended file keeps the transfers before its own such batch.
[A later fix](payout-old-amendment-counted-twice.md) replaced both conditions with a wider one.

**Test.** `test_transfer_that_a_batch_of_version_020_skipped_counts_for_no_other_payout` and
`test_transfer_that_completed_a_payout_of_version_020_counts_for_no_other_payout`.

**Cost.** Counting a transfer from before that first entry reads the receipts of the old batches after it, and of the old rows that the cache
does not show as paid. The row of a refused transfer must be removed if it is paid.

**Open.** A file whose first run under 0.2.0 skipped every row left no transaction, so its transfers can count again.
