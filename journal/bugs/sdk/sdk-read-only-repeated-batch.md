# A read-only token could not repeat a paid batch under a query quota

**Found by.** A model tester of the payouts. The [fix for repeated batches](sdk-repeated-batch-exhausts-quota.md) caused it, so no release has it.

**Symptom.** Paid rows were unresolved with `forbidden`.

**Cause.** Once the query quota was exhausted, the wallet got receipts only by submitting cancellations. A read-only token cannot submit.

**Fix.** If the cancellation fails for any reason, the wallet waits for the query quota, in pages of 32 rows.

**Test.** `batch-progress.test.ts`: "is repeated with a read-only token".

**Cost.** Each such row is still signed and refused first.
