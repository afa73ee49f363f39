# An invalid public key was unresolved on every call

**Found by.** A model tester of the clients.

**Symptom.** `openAccount` and `rotateKey` with 32 zero bytes threw `UnresolvedError`, which advises a retry.

**Cause.** The SDK checked only the length. The producers' `invalid_fields` has no proof, so it cannot resolve a key.

**Fix.** The SDK checks that the key is a canonical point of prime order before it reserves a nonce, and throws `key_invalid`.

**Test.** `input.test.ts`: "an ownerKey or newKey that is not a point of prime order".

**Cost.** `@noble/curves` is now a runtime dependency. A repeat of such a request that an earlier version applied throws too; `getStatus` returns its outcome.
