# A deal times out under a low query quota

**Found by.** A model tester of the SDK.

**Symptom.** With one URL and 3 queries per second, a deal took 37 s instead of 1.6 s. With 1 per second, it timed out.

**Cause.** After the deal's search has read a statement, the queries of the [anchor check](sdk-payment-in-flight-during-restore.md) get status 429.

**Fix.** The search asked for 10,000 rows, which count as 101 queries even if none exists. It now starts with 99, which count as one, and asks for four times the rows that it got.

**Open.** The anchor check still needs quota, so a deal times out while other queries keep that exhausted. Without the check, a restore can make it pay twice.

**Test.** `expired-submission.test.ts`: "under a quota of one query a second", with a real token. "Has exhausted the query quota" is an expected failure. The fix had removed it,
which a model reviewer noticed.
