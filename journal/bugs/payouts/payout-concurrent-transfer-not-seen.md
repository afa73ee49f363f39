# A transfer during a payout was not seen

**Found by.** A model reader of the manual, which listed it as a limit. A cluster test reproduced it on version 0.2.0.

**Symptom.** A row that `transfer` paid while the payout waited for its log entry was paid again.

**Cause.** The only comparison preceded the entry.

**Fix.** The run compares the new nonces once its entry is final, before it releases any row. A later run must see the same
transfer even if it precedes the entry's block, so the entry's expiry height now encodes the height of the first comparison.

A transfer that is sent after the rows is the second payment itself. `transfer` cannot refuse it: an intended further payment has
identical bytes.

**Test.** `test_transfer_between_the_entry_and_the_rows_is_seen` and
`PayoutLog.CheckedHeightDerivesFromTheExpiryAndPrecedesTheEntry`.

**Cost.** A few more proofs, and one more round of finality if the wallet has pending transactions.
