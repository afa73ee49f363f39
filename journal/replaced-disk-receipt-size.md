# Receipts grow after a disk replacement

**Status.** Open.

**Found by.** A model tester of the storage, on version 0.2.0.

**Symptom.** An erased producer's receipts have up to 510 headers (267 KiB) instead of one (2 KiB). A look-up of 3,000 transfers in
different blocks took 2.3 GiB, and failed with a retryable error.

**Cause.** Catch-up and repair fetch one certificate for 512 headers, and store only that one.

**Partial fix.** With the limit on responses, the tester's script now raises the peak memory from 43 to 135 MiB, and gets the permanent
`answer_too_large`, which asks for smaller requests. The receipts are as large as before.

**Not attempted.** The transfer needs a message with the intermediate certificates. Proofs of 16 headers would do without one, but
would by calculation make the restoration of headers 32 times slower.

**Test.** `ReceiptsKeepTheirSize`, as an expected failure.
