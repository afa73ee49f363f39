# `--amend --after` paid the row that 0.2.0 had skipped

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** Version 0.2.0 skipped a row for a transfer that preceded an earlier payout. An amendment with that payout as its
predecessor paid the row again.

**Cause.** The comparison began at the predecessor, but 0.2.0 had counted the whole history.

**Fix.** `--after` also starts the detection of unrecorded skips. If there are any, each unpaid row that equals an uncounted
payment of the whole history is refused, whatever the options. The detection [refuses when in doubt](payout-old-skipped-rows.md).

**Test.** `test_predecessor_does_not_hide_a_transfer_that_version_020_skipped`.

**Cost.** Such a row needs a new payout if it is due. An amendment with `--after` reads the first batch's receipts once more.
