# Two cases of `--skip-paid` had lost their tests

**Found by.** A model reviewer of the tests that earlier fixes changed.

**Symptom.** No cluster test reached the search for rows that share only a recipient or an amount with another payout's omitted payments. None had a
successful `--retry-failed --skip-paid`.

**Cause.** Since [a payment counts for at most one payout](payout-skip-paid-counts-earlier-retry.md), the tests of both expected a refusal. The search ran on the
payouts of which `--skip-paid` had counted a row, and there are none any more.

**Fix.** The search is deleted. The files that it refused are refused earlier, for their row that equals the other payout's.

**Test.** `test_file_with_a_paid_row_and_a_related_row_is_refused_with_every_option` and `test_retry_skips_a_failed_row_that_a_transfer_has_paid`.

**Cost.** None.
