# A pruned fence delays a store's upgrade (open)

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** The first call of an upgraded store that had been moved once timed out with `store_outdated`. A retry paid after 73 s
in all.

**Cause.** Each of the cancellation's 65,535 nonces is queried alone at each producer.

**State.** Open; no change was tried. Without the receipt, nothing shows that one transaction used these nonces, and sampling them
could miss a payment that is not pruned. A fix needs a bulk look-up that reports `pruned` for each row.

**Test.** An expected failure in `old-stores.test.ts`: "does not query each nonce of a pruned cancellation".
