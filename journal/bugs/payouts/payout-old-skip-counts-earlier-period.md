# A payout of 0.2.0 with a skipped row counted last month's salary

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** `--amend --skip-paid` reported an added salary as paid, by the previous month's payment. Version 0.2.0 has the bug
too.

**Cause.** If a payout had unrecorded skips, any earlier payout counted for any of its rows.

**Fix.** [A payment counts for at most one payout](payout-skip-paid-counts-earlier-retry.md), so the command refuses, names the
payment and pays nothing.

**Test.** `test_batch_of_version_020_counts_no_salary_of_an_earlier_period`.

**Cost.** Repeating a merged file that 0.2.0 paid is refused instead of reported as paid, until the rows of other payouts are
removed. So is a file whose skipped transfer precedes an earlier payout.
