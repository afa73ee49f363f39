# A deal with a long statement times out under a query quota

**Found by.** A model tester of the SDK's fixes.

**Symptom.** With 40,000 entries, 5 queries a second and five URLs, a deal timed out after 60 s. An earlier SDK took 22 s.

**Cause.** Each quota refusal moves the search to the next producer, and each producer has its own position. So the statement is read from all five instead of two.

**Status.** Open. Staying with a refusing producer for a quarter of `timeoutMs`, once it had served a page, passed the test, but the deal above still timed out, so it was dropped.
The statement costs 400 queries at each of two producers, which is 80 s of that quota.

**Test.** "is searched in the statements of only two producers under a query quota" in `deals.test.ts`, expected to fail.
