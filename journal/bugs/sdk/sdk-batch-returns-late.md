# A batch returns minutes after its last row if one of two URLs is silent

> A producer that has timed out is [awaited again](sdk-recovered-url-ignored.md). The rest of this fix remains.

**Found by.** A model tester of the SDK.

**Symptom.** With one of two producers paused, a `payBatch` of 28 blocks returned 120 s after its last row had arrived.
Before the [check of unanchored rows](sdk-unanchored-rows.md), it took 8 s.

**Cause.** The anchor update waits for the silent URL and times out. The batch then checks its blocks sequentially, each for
`attemptTimeoutMs`, and only the first check has a deadline.

**Fix.** A producer that [has timed out](sdk-silent-second-url.md) is not awaited again. Unless the store has detected a restore, the highest intact block of a view confirms the lower ones.

**Test.** "a batch returns without a timeout for each of its blocks" in `silent-producer.test.ts`.
