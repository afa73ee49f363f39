# The SDK applied an amount in the wrong currency with a scoped token

**Found by.** A model tester of the clients.

**Symptom.** An issuer whose token covered only its wallet issued 100 KWD to a JPY account, which created 100,000 JPY. A leg of 12.50 USD moved 1,250 JPY.

**Cause.** If the token could read no account of the request, the SDK compared the caller's code with itself.

**Fix.** The ledger changes a supply only in a currency that the sender issues, so the code must be the only one that the verified registry lists for it.

**Cost.** An issuer of several currencies needs a token that covers the account, or `minorUnits` without `currency`.

**Open.** Nothing can verify a leg's code: the transaction has no currency, and the token may read neither account. A refusal would break the documented exchange
of every customer with a scoped token. The leg's cosigner sees the accounts and the minor units, and can refuse.

**Test.** `currencies.test.ts`: "changes no supply in another currency". "A leg whose accounts the token cannot read" is an expected failure.
