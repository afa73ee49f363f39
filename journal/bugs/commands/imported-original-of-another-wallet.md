# An import's original that another wallet signed counted as paid

- **Found by:** a model tester that followed earlier leads.
- **How it showed:** `wallet status`, `transfer` and `payout` reported the key as paid, and the wallet's balance was untouched.
- **Cause:** `fetch_original` checked the outcome of the named transaction, but not the server's `is_signer`.
- **Fix:** It calls `is_signer`, and otherwise fails with `idempotency_conflict`, like the SDK.
- **Test:** `ImportedKeyTest.OriginalThatTheWalletDidNotSignIsNoPayment`.
- **Cost:** None.
