# A silent second URL delays each SDK payment

**Found by.** A model tester of the SDK.

**Symptom.** With two URLs, of which one is paused, each payment takes 4 s. Version 0.2.0 took 0.15 s. This bug is open.

**Cause.** Each batch asks a second producer for the account, since an old proof hides used nonces. The query is hedged after 250 ms, but the last URL gets a whole attempt.

**No fix yet.** A shorter wait would skip that check for a slow producer too, and a lagging first one could then hide another program's payment. It was not built.

**Test.** `silent-producer.test.ts`, an expected failure.
