# With `--checkpoint` and no cache, a wallet with earlier payouts could not pay

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** The command failed with `answer_invalid`, which blamed an honest producer. Nothing was paid.

**Cause.** The earlier entries have certificates from before the checkpoint, which the option rejects by design.

**Fix.** The error is now `before_checkpoint`, and says to run without the option. A dry run without it fills the cache, and the
payout then works with it. Accepting the old receipts silently was rejected: a forged one could hide a payment. Only the cache's
[anchors](payout-cache-after-restore.md) are verified without the checkpoint; forging one can at worst keep a stale cache.

**Test.** `test_checkpoint_needs_a_cache_for_earlier_payouts`.

**Cost.** A query of the C++ client has another error code in this case.
