# The SDK applied an amount in the wrong currency with a scoped token

**Found by.** A model tester of the clients.

**Symptom.** An issuer whose token covered only its wallet issued 100 KWD to a JPY account, which created 100,000 JPY. A leg of 12.50 USD moved 1,250 JPY.

**Cause.** If the token could read no account of the request, the SDK compared the caller's code with itself.

**Fix.** The ledger changes a supply only in a currency that the sender issues, so the code must be the only one that the verified registry lists for it.

Nothing can verify a leg's code: the transaction has no currency, and the token may read neither account. So it is refused unless the registry has no other currency.
A key that the store has is exempt, since it can execute only its stored operation.

**Cost.** An issuer of several currencies, and such a leg, need a token that covers an account, or `minorUnits` without `currency`. The exchange in the manual of 0.2.0 needs that change under a scoped token.

**Test.** `currencies.test.ts`: "changes no supply in another currency" and "a leg whose accounts the token cannot read".
