# One pruned receipt made the import discard available ones

**Found by.** A model tester of the fixes to `payout` and the SDK.

**Symptom.** An upgraded copy of a store paid a key twice if the wallet had a pruned payout.

**Cause.** The import took a page for pruned if its last nonce was. Heights do not ascend with nonces: payouts start at 2^63, and
gaps fill late.

**Fix.** After a failed page, each nonce is queried alone.

Two cases stay open, in which the omitted receipt itself is the earlier payment: another program used a nonce that the store had
reserved, or an upgraded store's history is pruned everywhere. The store and the producers' answers are then the same as for a
store that lacks nothing. Refusing both would block every restarted or upgraded worker on a chain that prunes.

**Test.** `old-stores.test.ts`: "a payment whose nonce is below pruned ones". Expected failures: "a pruned payment in a gap"
there, and "a pruned transfer" in `missing-receipts.test.ts`.

**Cost.** One request to each producer for each pruned nonce, once. `firstNonce` skips them, except those of payouts.
