# A store's upgrade waits for a stopped producer

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** A store of 0.2.0 whose wallet has a pruned payout fails with `store_outdated` while one producer is down.

**Cause.** The upgrade omits a receipt that the store did not reserve only if every producer has pruned it.

**No safe fix exists without an archive.** Take two histories in which the pruned nonce carries the requested payment, and another one. The store, the
account proof and each reachable producer's answer are the same in both, so a client that pays in the second pays twice in the first. The
former advice to omit the stopped producer's URL had that result.

**Resolution.** [No receipt is omitted](sdk-pruned-receipt-hides-others.md), so the answer of a stopped producer no longer matters. Any one archive
completes the upgrade, a chain that prunes has at least three, and the error says to add one.

**Test.** `old-stores.test.ts`: "pays while a producer is down, if an archive has its pruned history". It replaces an expected failure that
demanded a payment without the receipts, which contradicts "a copy does not repeat a pruned payment".

**Cost.** The upgrade needs an archive or `firstNonce`, even if all producers are up.
