# A repeated `--retry-failed --skip-paid` paid the row that 0.2.0 had skipped

**Found by.** A model tester of the operator's tools.

**Symptom.** A row of a named payout failed, and equalled an earlier payment. Version 0.2.0 reported the file as paid with
`--retry-failed --skip-paid`. After the upgrade, the same command paid the row.

**Cause.** Version 0.2.0 searched the whole history, and appended no entry if no row remained. The last batch kept the file's digest, so the
retry was compared only with later payments.

**Fix.** If `--skip-paid` continues or retries a batch of an earlier version, each remaining row that equals any payment outside the payout is
refused. That precedes `rows_failed`, which advises `--retry-failed`.

**Test.** `test_retry_does_not_pay_a_failed_row_that_version_020_skipped` and
`test_retry_does_not_pay_a_cancelled_row_that_version_020_skipped`.

**Cost.** With that option, an old payroll's failed salary that equals last month's is refused too.

**Open.** Without `--skip-paid`, the retry still pays the row, as in 0.2.0. The ledger then equals that of a payroll with a failed salary, whose
retry must pay: compare `test_retry_of_a_payroll_of_version_020_needs_no_override` with the expected failure
`test_retry_without_skip_paid_does_not_pay_a_row_that_version_020_skipped`.
