# Each leg's currency check sent its own queries

**Found by.** A model tester of the fixes.

**Symptom.** Under a scoped token with 20 queries a second, 1,000 concurrent atomic transfers with an unreadable leg and `currency` all timed out.

**Cause.** [The check of that currency](sdk-scoped-token-wrong-currency.md) fetched the account and the registry for each leg. So did that of each issuance and redemption.

**Fix.** A wallet's concurrent checks share those queries. A check waits for the next batch, since the registry of one in flight may precede its call.
The 1,000 calls took 3.4 s.

**Test.** `other-senders.test.ts`: "with shared registry queries". It sent 100 before the fix, and permits 19.
