# A row that `transfer` paid with the row's nonce was paid again

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** An open row was paid with `transfer --nonce ROW_NONCE`. The continued payout saw a conflict, because the references
differ, and paid the row with a new nonce.

**Cause.** The comparison omitted the batch's own nonces.

**Fix.** A continuation first reads the receipts of its used nonces, and other transactions at them join the comparison set. It
refuses before it sends any row. Counting the transfer as the row's payment was rejected: stored batches were computed without
that rule, and their rows would get other nonces.

**Test.** `test_transfer_with_the_nonce_of_its_row_is_not_repeated`. `test_rows_whose_nonces_were_taken_move_to_new_ones` had
asserted the double payment, and now expects the refusal first.

**Cost.** None.
