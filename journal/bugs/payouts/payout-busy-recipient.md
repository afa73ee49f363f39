# A recipient with many nonce ranges stopped a payout

**Found by.** A model tester of the clients.

**Symptom.** On a chain with several currencies, 1,000 rows for a wallet with 600 nonce ranges failed with `answer_too_large` on every run.

**Cause.** The check of the recipients' currencies requested the account once for each row, and never made a smaller query.

**Fix.** It requests each recipient of a chunk once, and halves a query whose answer is too large.

**Test.** `test_payout_busy_recipient.py`.

**Cost.** None.
