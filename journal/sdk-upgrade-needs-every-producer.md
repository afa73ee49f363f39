# A store's upgrade waits for a stopped producer (open)

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** A store of 0.2.0 whose wallet has a pruned payout fails with `store_outdated` while one producer is down.

**Cause.** The upgrade omits a receipt that the store did not reserve only if every producer has pruned it.

**State.** Open; no change was tried. The stopped producer may be the only archive, and the receipt that of a key that is
requested again, so omitting it could pay twice. The client cannot distinguish that from a stopped producer that prunes. A client
without that URL pays.

**Test.** An expected failure in `old-stores.test.ts`: "pays while a producer is down, if its wallet has a pruned payout".
