# A stale registry let 100 KWD be issued as 100,000 JPY

**Found by.** A model tester of the SDK's fixes.

**Symptom.** The token could not read the account, and the issuer's JPY role was pending, or absent from one URL's replayed registry.

**Cause.** The check accepted an empty list of roles, and one producer's registry of any height.

**Fix.** The wallet waits for the executed blocks, and needs a registry at least that high. An empty list is refused, so such a call of a wallet without a role throws `currency_invalid` instead of returning `not_issuer`.

**Open.** The transaction names no currency, so a role that is granted between the check and its execution is not checked.
A fix needs a currency in the transaction, and was not attempted.

**Test.** `confirmations.test.ts`: the three tests of issuer roles. "an issuer role that is granted after the check issues no other currency" is an expected failure.
