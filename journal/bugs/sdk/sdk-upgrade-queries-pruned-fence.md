# A pruned fence delays a store's upgrade

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** The first call of an upgraded store that had been moved once timed out with `store_outdated`. A retry paid after 73 s
in all.

**Cause.** Each of the cancellation's 65,535 nonces is queried alone at each producer.

**Fix.** The upgrade [no longer omits pruned receipts](sdk-pruned-receipt-hides-others.md), so that search is deleted. An archive returns the
cancellation in one page, and without one the call fails at once with `pruned`.

**Test.** `old-stores.test.ts`: "does not query each nonce of a pruned cancellation".

**Cost.** The upgrade needs an archive or `firstNonce`.
