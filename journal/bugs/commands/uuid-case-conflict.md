# A paid key conflicted with itself in the other case of its UUID

- **Found by:** a model tester of the clients.
- **How it showed:** The SDK paid `order-<uuid>` without a reference. A repeat with the UUID in upper case got `idempotency_conflict`.
- **Cause:** The id ignores the case of a trailing UUID, but the SDK's default reference hashes the key as it was typed.
- **Fix:** In the C++ client and the SDK, an omitted reference matches that of the key as typed, and with its UUID in lower and in upper case. Normalizing the hash instead would not match what is already on the ledger.
- **Test:** `PayerTest.DefaultReferenceMatchesInEitherCaseOfAUuid`; the SDK's `keys are compared as text`, which used to ignore the refused row.
- **Cost:** None.
- **What remains:** A UUID that was paid in mixed case matches only that spelling, since its hash [is not searched](../../reviews/open-limits-of-files-and-clients.md).
