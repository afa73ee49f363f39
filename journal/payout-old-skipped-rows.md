# An amendment paid the row that 0.2.0 had skipped

> `--skip-paid` now [counts no payment of another payout](payout-old-skip-counts-earlier-period.md) here either.

**Found by.** A model tester of the fixes to `payout` and the SDK.

**Symptom.** A named payout of 0.2.0 had skipped another payout's row. The unchanged command failed with `payout_similar`, and
`--amend --allow-repeats` paid the row again.

**Cause.** The old entry has no skip entries, and a named file no longer counted other payouts.

**Fix.** Version 0.2.0 recorded a random digest if it skipped a row. The command hashes the receipts of the first batch to detect
that. It then refuses each row that equals an earlier payment, also with `--allow-repeats`, and `--skip-paid` counts and records
them.

One case stays open. The receipts cannot reproduce the digest of an interrupted or later batch, and another sender's transfer with
a row's nonce changes the hash, so a file that lacks a paid row is not checked. Such an entry looks like that of an edited file,
and `--amend --allow-repeats` pays the skipped row.

**Test.** `test_batch_of_version_020_keeps_the_row_that_another_payout_paid`. `test_amendment_does_not_pay_a_skipped_row` uses
entries of the real 0.2.0, with the interrupted one as an expected failure.

**Cost.** An amendment with either option reads the first batch's receipts once more.
