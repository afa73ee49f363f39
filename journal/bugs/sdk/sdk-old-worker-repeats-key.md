# A worker of 0.2.0 paid again what a new worker had paid

**Found by.** A model tester of the fixes to `payout` and the SDK.

**Symptom.** With one store, in a rolling upgrade or a rollback, a key with a custom reference got a false `possible_duplicate`.
With `allowDuplicate` it was paid twice.

**Cause.** Version 0.2.0 accepts such a receipt only in a window that `WALLET/claims` lists, and the new wallet did not write
there.

**Fix.** The wallet records each window there before it assigns a nonce, with a store id that no store has. A higher
`format_version` was rejected: it stops neither a running worker nor a custom store. In the other direction, a payment that an old
worker makes after the upgrade keeps its key's receipt, but by the code an equal request with a new key gets `possible_duplicate`.
That refusal pays nothing, and stays.

**Test.** `old-stores.test.ts`: "its workers find a claim". The tester's script runs the real 0.2.0.

**Cost.** One more commit for each claim.
