# The retries of two equal transfers report one payment twice

**Found by.** A model tester of the clients.

**Symptom.** Two concurrent `transfer` commands with an equal recipient, amount and `--reference` time out while the provers are
paused. Both print the same retry options, and both retries report `applied`, but one payment arrives (3 of 15 pairs).

**Cause.** Both commands choose the lowest unused nonce. With a caller's reference, only their signatures differ, and the retry
options say nothing of those.

**Test.** `test_retries_of_two_equal_transfers_report_one_payment_once`, an expected failure.
