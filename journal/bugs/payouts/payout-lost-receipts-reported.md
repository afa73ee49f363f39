# A payout still reported receipts of lost blocks

**Found by.** A model tester of the payouts.

**Symptom.** After a restore and `wallet cancel-nonces`, a run exited with 0 and 900 applied rows, of which the ledger had 287. After the loss of a key rotation, it failed with `wrong_key` and 606 applied rows, of which the ledger had none.

**Cause.** The run proved only that its rows' nonces were used, and skipped that proof after an error.

**Fix.** It verifies the header hash of every block for which it has a receipt, also after an error. That costs one look-up for each block.

**Test.** `test_lost_row_whose_nonce_is_used_again_fails_the_run` and `test_run_whose_key_rotation_is_lost_reports_no_paid_row` fail without the fix.

**Superseded.** The [verification of each new connection](payout-entry-resent-after-restore.md) checks only the highest block of each connection.
