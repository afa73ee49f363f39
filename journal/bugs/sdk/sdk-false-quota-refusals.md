# One of two URLs blocks the SDK with false quota refusals

**Found by.** A model tester of the SDK's fixes.

**Symptom.** One of two URLs always answered 429, and a complete export threw `timeout` after 60 s. With a token, payments and statuses that are not final time out too.

**Cause.** A confirmation waits for a producer that reports an exhausted quota, and a false report equals a true one.

**Fix.** None. Ending the wait [truncates streams](sdk-stream-truncated-under-quota.md) and [repeats payments](sdk-quota-skips-confirmation.md).

**Remedy.** Give the client a third URL.

**Test.** `responses.test.ts`: "a stream without a token ends" is an expected failure.
