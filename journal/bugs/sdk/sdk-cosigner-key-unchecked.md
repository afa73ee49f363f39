# The SDK paid an old exchange again under a cosigner's key

**Found by** a model tester of upgrades.

**Symptom.** An import had accepted wallet 10's exchange as unmatched. Wallet 11 then sent the same legs, wallet 10 cosigned with the old key, and it paid twice.

**Cause.** Only the sender's key was looked up among the unmatched payments.

**Fix.** `decideUnmatchedKey` decides for every signer, under `tests/vectors/unmatched_key_decisions.json`. A cosigner's record is refused with `possible_duplicate`, because it is no outcome of the sender's key.
A cosigner that is not in the mode `ids` is refused with `import_required`, since its import could finish between the check and the execution.

**Tests.** `unmatched-keys.test.ts`, and "checks a cosigner's key against its unmatched payments" in `imports.test.ts`.

**Cost.** One account query for each new cosigner, and look-ups if it has unmatched payments.

**Limit.** A token that cannot read the cosigner's account cannot check its key. Refusing those exchanges would end every one between customers with their own tokens, so the cosigner's service must check the status before it signs.
One `forbidden` counts as that if no URL has served the account within two `attemptTimeoutMs`.

**A failed attempt.** A prototype refused every cosigner whose account the token cannot read. The expected failure then held, but two tests of ordinary use in `currencies.test.ts` failed, on a chain without any import:
a customer's exchange with a provider, and an issuer's redemption. It was dropped. No client can refuse more narrowly, because producers give such a token the same `forbidden` for a wallet with unmatched payments and for one without.
Both tests hold the cosigner's key in the process, so a refusal only for local keys would break them too.

A producer could tell the two apart. That would show every token which wallets have unmatched payments, and a refusal would stop those wallets' exchanges for good, also where their service does check the key. It was not built.
