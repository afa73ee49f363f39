# A restarted wallet's first payment is slow if one of two URLs is silent

> This fix [caused a double payment](sdk-recovered-url-ignored.md) and is undone. Its test is expected to fail.

**Found by.** A model tester of the SDK.

**Symptom.** The payment took 37 to 41 s. Before [claims and fences were anchored](sdk-restore-before-anchor.md), it took 25 to 29 s.

**Cause.** Each of those anchors checks a header at two URLs, and waits `attemptTimeoutMs` for the silent one.

**Fix.** A producer that [has timed out](sdk-silent-second-url.md) is not awaited again until it answers.

**Test.** "a restarted wallet anchors its claim and fence without timeouts" in `silent-producer.test.ts`.
