# A silent second URL delays each SDK payment

> This fix [caused a double payment](sdk-recovered-url-ignored.md) and is undone. Its test is expected to fail.

**Found by.** A model tester of the SDK.

**Symptom.** With two URLs, of which one is paused, each payment takes 4 s. Version 0.2.0 took 0.15 s.

**Cause.** Each batch asks a second producer for the account, since an old proof hides used nonces. The query is hedged after 250 ms, but the last URL gets a whole attempt.

**Fix.** For 60 s after an account or header query has timed out, its producer gets one such second query at a time, and the caller waits 250 ms for it.
An answer ends that, for all producers, since the client's own link may have been down. A slow, refusing or resetting producer is awaited as before.

**Rejected.** A shorter wait for every producer would let a lying first one hide a payment whenever the second is slow.

**Test.** `silent-producer.test.ts`: "a payment does not wait for the silent one of two URLs".

**Cost.** Until its first answer, a producer that has returned may not be awaited.
