# The C++ client took another call's transaction for its own

- **Found by:** a model tester of the clients.
- **How it showed:** Four threads on 20 keys got up to 47 results with `is_repeat=False`. With a clock behind the chain's, `retry_failed` made no attempt. Two equal rows of one list were both new.
- **Cause:** `Payer` recognizes its transaction by the signature. Ed25519 is deterministic, and the only field that varied was the expiry in milliseconds.
- **Fix:** Each call masks the secret prefix of its signing nonces with random bytes, so no other call has its signatures. A run remembers all that it sent, and gives each to one result. See the [decision](../../decisions/clients/randomized-bulk-signatures.md).
- **Test:** `PayerTest.CallsWithEqualSignedFieldsRecognizeOnlyTheirOwnTransaction` and `OnlyOneOfEqualRowsIsNew`.
- **Cost:** One map entry for each transaction of a call. No format changes.
- **What remains:** Two submissions of one signed draft have the same transaction, so neither is marked as a repeat.
