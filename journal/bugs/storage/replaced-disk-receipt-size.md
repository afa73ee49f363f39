# Receipts grow after a disk replacement

**Found by.** A model tester of the storage, on version 0.2.0.

**Symptom.** An erased producer's receipts have up to 510 headers (267 KiB) instead of one (2 KiB). A look-up of 3,000 transfers in
different blocks took 2.3 GiB, and failed with a retryable error.

**Cause.** Catch-up and repair fetch one certificate for 512 headers, and store only that one.

**First, partial fix.** With the limit on responses, the tester's script now raises the peak memory from 43 to 135 MiB, and gets the permanent
`answer_too_large`, which asks for smaller requests. The receipts stayed as large.

**Fix.** The header store notes each run of 32 or more headers without a certificate, when it writes one and when its scrub reads one, so
disks of earlier versions are completed too. The holder asks the others in turn for one certificate in 16 heights, verifies each, and adds it.
A certificate is synced before a header names it. Catching up with proofs of 16 headers would need no new message, but would by calculation
make the restoration of headers 32 times slower.

**Tests.** `ReceiptsKeepTheirSize` requires the short receipt once the history is complete.
`ForgedCertificatesAreNotStoredAndTheScrubFindsTheMissingOnes` has lying sources, two epochs and a restart.

**Cost.** Two messages, so the member protocol is version 4. One signature check and one stored certificate for 16 restored headers.
