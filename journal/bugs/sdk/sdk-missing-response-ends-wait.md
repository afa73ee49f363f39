# A missing response ended the wait for a pending transfer

**Found by.** A model tester of the SDK's fixes.

**Symptom.** Of three URLs, one replayed an old account and one had a connection reset. The wallet stopped waiting for a pending INV-7, and paid 25.00 for 12.50.

**Cause.** `waitForExecutedBlocks` took a missing third response for height 0, and counted one response twice if the second was missing.

**Fix.** The awaited height falls only if two distinct producers report a lower one, or the only URL does. With two URLs, it starts at the lower claim, which remains a [known issue](sdk-pending-transfer-repeated.md).

**Cost.** With three or more URLs of which only two answer, a false claim of a higher block makes a payment time out.

**Test.** `pending-blocks.test.ts`.
