# A deal times out under a low query quota

**Found by.** A model tester of the SDK.

**Symptom.** With one URL and 3 queries per second, a deal took 37 s instead of 1.6 s. With 1 per second, it timed out.

**Cause.** After the deal's search has read a statement, the queries of the [anchor check](sdk-payment-in-flight-during-restore.md) get status 429.

**Open.** No fix has been tried. The check stays, since it prevents a double payment. A smaller statement page may leave enough quota.

**Test.** The expected failure in `expired-submission.test.ts`.
