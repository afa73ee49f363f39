# `--skip-paid` counted February's salary for January's failed row

> `--skip-paid` now [counts no payment of another payout](payout-skip-paid-counts-earlier-retry.md).

**Found by.** A model tester of the fixes to `payout` and the SDK. Version 0.2.0 has the bug too.

**Symptom.** `--retry-failed --skip-paid` of January's unnamed file reported `is_already_paid`, and a payee got one salary of two.
Likewise, `--amend --skip-paid` without the first run's `--after` counted an earlier period's transfer.

**Cause.** An unnamed file counted every later payout, and the log does not record `--after`.

**Fix.** A later payout counts only if its receipts reproduce its key, so that it had no name and no extra columns, and all its
rows are unpaid rows of this file. An amendment without `--after` counts nothing that any `--after` could have excluded. Both
refuse instead, and say how to continue. Recording `--after` would miss the payouts of 0.2.0, and a February that needed none
because all of January had failed.

Version 0.2.0 promised to count one row for each equal transfer. For another period's payout that was itself the bug, since it
reported unpaid rows as paid. Transfers that no payout counts still do, as do the parts of a merged file. A named merged file and
the next period's payroll have the same bytes.

**Test.** `test_payout_periods.py`: `test_retry_counts_no_payment_of_a_later_period`, and the tests of a later named payout and of
an amendment without its predecessor.

**Cost.** Such a row must be removed from the file. The later payout's receipts are read once more.
