# A store's upgrade waits for a stopped producer

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** A store of 0.2.0 whose wallet has a pruned payout fails with `store_outdated` while one producer is down.

**Cause.** The upgrade omits a receipt that the store did not reserve only if every producer has pruned it.

**No safe fix exists without an archive.** Take two histories in which the pruned nonce carries the requested payment, and another one. The store, the
account proof and each reachable producer's answer are the same in both, so a client that pays in the second pays twice in the first. The
former advice to omit the stopped producer's URL had that result.

**Mitigation.** [No receipt is omitted](sdk-pruned-receipt-hides-others.md), so the answer of a stopped producer no longer matters. Any one archive
completes the upgrade, a chain that prunes has at least three, and the error says to add one.

**Test.** `old-stores.test.ts`: "pays while a producer is down, if an archive has its pruned history". Without an archive the
upgrade still blocks payments, so the bug is open. Its known issue and three strict expectations had been removed, as a model reviewer noticed. They are back,
as the expected failures "0.2.0, without an archive". The argument above covers two of them. In the third, the requested payment's own receipt is
available, so an import that went on past a pruned page could return it. That is not built: [querying each nonce alone](sdk-pruned-receipt-hides-others.md) took minutes.

**Cost.** The upgrade needs an archive or `firstNonce`, even if all producers are up.
