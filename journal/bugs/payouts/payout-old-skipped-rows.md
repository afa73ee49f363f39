# An amendment paid the row that 0.2.0 had skipped

> `--skip-paid` now [counts no payment of another payout](payout-old-skip-counts-earlier-period.md) here either.

**Found by.** A model tester of the fixes to `payout` and the SDK.

**Symptom.** A named payout of 0.2.0 had skipped another payout's row. The unchanged command failed with `payout_similar`, and
`--amend --allow-repeats` paid the row again.

**Cause.** The old entry has no skip entries, and a named file no longer counted other payouts.

**Fix.** Version 0.2.0 recorded a random digest if it skipped a row. The command hashes the receipts of the first batch to detect
that. It then refuses each row that equals an earlier payment, also with `--allow-repeats`, and `--skip-paid` counts and records
them.

That left a case open. The receipts cannot reproduce the digest of an interrupted or later batch, or of one with a foreign transfer, and
the command then assumed that nothing was skipped. Assuming the opposite would have refused every amendment of an interrupted payroll,
because the entries of both versions looked alike.

A new entry therefore has an expiry height from 2^48 on, which no earlier version chose, and which they ignore. Every other entry counts as
one with unrecorded skips, unless the given file or its receipts reproduce its digest. A marker in the reference was rejected: an earlier
version would split the payout, or miss its digest.

**Test.** `test_batch_of_version_020_keeps_the_row_that_another_payout_paid`. `test_amendment_does_not_pay_a_skipped_row` uses
entries of the real 0.2.0, as do the two tests after it, for an interrupted batch, a file without a paid row and an amended payout.

**Cost.** An amendment with either option reads an old batch's receipts once more. If an interrupted or amended payout of an
earlier version is amended, a row that equals any earlier payment needs a new payout, even if nothing was skipped. An entry no longer expires; a
late one only assigns nonces, and the next run compares from the height that it encodes.
