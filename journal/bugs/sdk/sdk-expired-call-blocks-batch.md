# One expired call kept its whole batch from being sent

**Found by.** A model tester of the SDK.

**Symptom.** At 150 payments per second and 400 ms of latency, 3,460 calls timed out in the 40 s after an outage, instead of 22.

**Cause.** If one call expired during the [anchor check](sdk-payment-in-flight-during-restore.md), all others of its batch retried, and met the next expiry.

**Fix.** The batch is sent without its expired calls.

**Test.** `expired-submission.test.ts`: "does not delay the others of its batch".
