# How a call recognizes its own transaction

`is_repeat` and `retries_failed` need to know whether a receipt is that of this call. Equal fields gave equal signatures, so [they did not](../../bugs/commands/own-transaction-by-signature.md).

| Option | Verdict |
|---|---|
| Add random time to the expiry, as the SDK does | Two calls collide once in as many tries as the range has milliseconds. A caller's or an approval's fixed expiry leaves no room. |
| Put a random number into `expiry_height` | It changes the signed fields, which a payout's signers have approved in advance |
| `sign_transaction_randomized` for each row, as payments with nonces do | Exact, but it gives up the bulk signer |
| **Mask the nonce prefix of the bulk signer** | Exact, with the same vector code, and no change of any field |

A nonce is SHA-512 of the masked secret prefix and the digest. A known or repeated mask therefore never uses one nonce for two digests.
The mask is drawn once for each round of a call, so its equal rows are one transaction, and cannot retry each other's failure. No speed was measured.
