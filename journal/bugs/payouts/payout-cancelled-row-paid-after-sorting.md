# A cancelled row was paid if the file was continued in another order

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** The operator cancelled a disputed row of an interrupted payout. The sorted file paid it, without `--retry-failed`.

**Cause.** Another order needs a new batch, which covers all unpaid rows. `--skip-paid` had the same fault.

**Fix.** Without `--retry-failed` or `--amend`, neither replaces a batch that has a failed or cancelled row. The command fails
with `rows_failed`.

**Test.** `test_cancelled_row_stays_unpaid_when_an_interrupted_file_is_sorted_or_skipped`.

**Cost.** Such a file needs its original order, or an amendment without the row.
