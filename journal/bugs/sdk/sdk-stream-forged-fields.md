# The verified stream accepted a forged time and forged cosigners

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** An entry with a true receipt was yielded with the year 2001 and another cosigner.

**Cause.** The time was never compared, and operations were compared without their cosignatures.

**Fix.** The whole operation must equal the receipt's. Honest producers correct wrong timestamps, so requiring the header's time
would end streams. A different time stands if a second producer reports it too; otherwise the header's replaces it, with bounds
that include the claim.

**Test.** `sdk/test/cluster/streams.test.ts`: "a forged cosigner", and "a time that differs from the header's timestamp".

**Cost.** A second request for a page with corrected times. With one URL, such blocks get their raw timestamps and wide bounds.
