# A missing receipt counted as another payment

**Found by.** Model testers of the fixes to `payout` and the SDK, in several forms. The model that fixed them found the last two.

**Symptom.** The SDK paid a second time if the first payment was

- below a pruned nonce of an upgraded store, or was itself pruned;
- another program's, with a nonce that the store had abandoned, and its receipt was pruned, lost or behind a reset connection;
- a pruned payout row, for a wallet with `firstNonce`, even if the payout was later than that option;
- another program's, with the key's default reference and an abandoned nonce of a running worker's window.

**Cause.** The import had four exemptions for a used nonce whose receipt it had not seen: reserved in this store, part of an older version's
history, a payout's with `firstNonce`, and allocated in the current window. Each guessed that the nonce did not carry the request.

**Failed attempt.** Querying each nonce of a failed page alone fixed only the first form, and caused the delays of
[an upgrade](sdk-upgrade-queries-pruned-fence.md) and of [a silent producer](sdk-silent-producer-blocks-import.md).

**Fix.** All exemptions are deleted, so a used nonce without a verified receipt fails the call with a retryable error. The fear that this
blocks every restarted worker on a chain that prunes had two answers. The store now
[saves which receipts it has verified](sdk-own-missing-receipt-blocks-wallet.md) before a call returns. And producers prune only
what at least three archives have, so the rest can be read there. For receipts that are really lost, the caller names the nonces:
`firstNonce`, or the new `skippedNonces` for those above it. That option replaces the skipping of payouts by `firstNonce`, which had no upper bound.

**Test.** `missing-receipts.test.ts`: the tests from "does not repeat a pruned transfer" on. `old-stores.test.ts`: "a copy does not repeat".
`obligations.test.ts` now runs each seed with pruning and resets too; before the fix, 4 of those 12 executed an obligation twice.

**Cost.** A store that lacks a pruned receipt needs an archive's URL, and one that lacks a lost receipt needs an option. Each batch takes one more
commit, and reads the receipts that are final but not yet verified. Three alternating runs, at load averages of up to 90:

| | Before | After |
|---|---|---|
| CPU time for one payment at a time | 27, 28, 29 ms | 27, 29, 30 ms |
| Batch of 15,000 | 3.1, 3.2, 3.5 s | 3.3, 3.2, 4.4 s |
| Batch of 50,000 | 9.8, 9.9, 11.0 s | 11.3, 12.0, 12.9 s |
