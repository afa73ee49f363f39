# A restarted wallet's first payment is slow if one of two URLs is silent

**Found by.** A model tester of the SDK.

**Symptom.** The payment took 37 to 41 s. Before [claims and fences were anchored](sdk-restore-before-anchor.md), it took 25 to 29 s.

**Cause.** Each of those anchors checks a header at two URLs, and waits `attemptTimeoutMs` for the silent one.

**Open.** No fix has been tried. The anchors stay, since they prevent a double payment. With three URLs, the payment took at most 5 s.

**Test.** The expected failure "a restarted wallet anchors its claim and fence without timeouts" in `silent-producer.test.ts`.
