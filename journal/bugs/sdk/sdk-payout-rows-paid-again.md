# The SDK paid again what `payout` had paid

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** A payment with the recipient, amount and reference of a payout's row was applied instead of being refused as
`possible_duplicate`.

**Cause.** The import ended at nonce 2^62, and payouts begin at 2^63.

**Fix.** The import covers all nonces except those of claims.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a row of the payout command is a possible duplicate".

**Cost.** Each store reads each payout of its wallet once. If those receipts are pruned, it needs an archive or
`skippedNonces`.
