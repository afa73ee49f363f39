# An amendment that equalled an older file reported that payout's receipts

**Found by.** A model tester of the clients.

**Symptom.** February was January's unnamed file with one more row, and was interrupted. The row was removed, and `--amend` exited with 0 and
January's receipts. February stayed unpaid.

**Cause.** The other payouts were only excluded if the file's key selected none. But an edit can produce the key of another payout.

**Fix.** An unnamed `--amend` without `--payout-nonce` always needs receipts that exclude all other payouts. February's `--payout-nonce` alone is
still refused, since two payouts with one key would let a retry of January report February's receipts. The error now says to add a column, which changes the key.

**Test.** `test_amendment_that_equals_an_older_file_does_not_select_it` fails without the fix.

**Cost.** `--amend` with an unchanged, unnamed file needs `--payout-nonce` if another payout resembles it or has an unpaid row.
