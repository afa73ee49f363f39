# A payout forgot the rows that it had skipped

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** After `--skip-paid`, the same file without the option failed with `payout_changed`, and `--amend --allow-repeats`
paid the skipped row.

**Cause.** The entry recorded only a random digest.

**Fix.** Skip entries in the log name each counted payment. The batch's digest covers them and they take effect only with that
batch, so a kill between them changes nothing. A mere flag with a height was rejected: it would also skip a row that a later
amendment adds.

An entry of 0.2.0 does not say what it skipped. [A later fix](payout-old-skipped-rows.md) detects most such entries.

**Test.** `test_skipped_rows_stay_paid_without_the_option_and_the_cache`, `test_payout_upgrade.py` and
`PayoutLog.SkipEntriesCountOnlyForTheNextBatchWithTheirDigest`.

**Cost.** A new kind of log entry, which earlier versions ignore. A run that skips takes one more round of finality, and one
transaction for each range of nonces.
