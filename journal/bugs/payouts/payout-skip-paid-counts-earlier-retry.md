# `--skip-paid` counted January's retry for February

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** A payee was frozen in two periods. After January's retry, February's `--retry-failed --skip-paid` reported
`is_already_paid`, and the payee had one salary of two. Version 0.2.0 has the bug too.

**Cause.** `--skip-paid` inferred from names, columns and order whether another payout belonged to the same period. Two earlier
fixes refined that inference. None can be right: the same files, commands and log arise if the other payout paid this row, and if
it paid an equal obligation.

**Fix.** A payment counts for at most one payout. A row is paid by a nonce of its own payout, or by a transfer that no payout
counted and that its payout has recorded in a skip entry. A row that equals another payout's payment fails with `payout_similar`,
which names the payment. The inference is deleted.

**Test.** `test_retry_counts_no_retry_of_an_earlier_period`. Four tests that required `--skip-paid` to count another payout now
require the refusal, and then the same balances.

**Cost.** The rows that other payouts have paid must be removed from a merged file. Skip entries that are already in a log keep
their effect.
