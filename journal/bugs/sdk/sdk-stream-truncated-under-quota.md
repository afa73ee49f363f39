# One producer could end a stream early under a query quota

**Found by.** A model tester of the clients.

**Symptom.** With 50 queries a second and one lying producer of five, a stream ended without an error after 4,000 of 8,000 credits.

**Cause.** The check with a second producer took `quota_exceeded` for no answer. So did those of statuses, accounts and headers.

**Fix.** They wait for the quota. Except at the end of a stream, a single refusing producer is awaited for only 1 s, so that it cannot stop payments.

**Test.** `responses.test.ts`: "reports an exhausted quota" and "once its quota admits the query".
