# January's retry counted a February that had only its failed rows

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** `--retry-failed --skip-paid` exited with 0, and the payee had one salary of two. Version 0.2.0 has the bug too.

**Cause.** A later unnamed payout counted if all its rows were unpaid rows of this one. The log does not record `--after`.

**Fix.** [A payment counts for at most one payout](payout-skip-paid-counts-earlier-retry.md), so the command refuses, names the
payment and pays nothing.

**Test.** `test_retry_counts_no_later_period_that_has_only_its_failed_rows`.
