# `--skip-paid --checkpoint` failed with `before_checkpoint` after an upgrade

**Found by.** A model tester of the fixes.

**Symptom.** After a payout of 0.2.0 and an epoch change, counting a new transfer failed, also after the documented dry run.

**Cause.** [The search for old skips](payout-old-skip-counted-twice.md) fetched the other payout's entry without the cache.

**Fix.** [Its replacement](payout-old-amendment-counted-twice.md) reads no entry of another payout. The command still does not count that transfer:
it fails with `payout_similar`, as without `--checkpoint`, and the file passes once the paid row is removed.

**Test.** That of the replacement covers the refusal. None combines it with `--checkpoint`.
