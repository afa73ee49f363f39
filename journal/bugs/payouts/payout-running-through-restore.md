# A payout reported rows as paid that a restore had lost

**Found by.** A model tester of the clients.

**Symptom.** A run that outlasted a restore from older backups exited with 0 and `paid_amount` 600.00, but 500.00 had arrived.

**Cause.** Each receipt was verified alone, and a receipt of a replaced block still verifies.

**Fix.** After the last receipt, and before rows are sent again after a timeout, the run proves that the entry's nonce and those of the answered rows are used, and fetches the header that anchors the entry again. Otherwise it fails, reports all rows as `unknown` and caches none.

**Test.** Both tests of `test_payout_restore.py`, with a lost and a surviving entry, fail without the fix.

**Cost.** Two nonce proofs and one receipt look-up for each batch. If no producer answers them, the run fails although it has all receipts.

**Superseded.** Rows still executed on the restored chain without an entry. The [verification of each new connection](payout-entry-resent-after-restore.md) prevents that, and replaces this check.
