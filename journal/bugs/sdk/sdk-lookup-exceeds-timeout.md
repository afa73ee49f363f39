# A payment outlasted its `timeoutMs`

**Found by.** A model tester of the clients.

**Symptom.** Under an exhausted quota, `pay` threw after 102 s with a `timeoutMs` of 60 s.

**Cause.** The deadline began after the currency lookup, which had its own. `payAtomically`, `issue` and `redeem` had the same mistake.

**Fix.** One deadline covers the call. A lookup that is running then gets `attemptTimeoutMs` more, so that the error can name its last failure. The rows of `payBatch` keep their own deadlines.

**Test.** `call-timeout.test.ts`.

**Cost.** A slow lookup leaves less time for the payment.
