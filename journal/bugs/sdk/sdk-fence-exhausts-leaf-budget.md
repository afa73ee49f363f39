# The fences after a recovery exhausted `nonce_leaf_budget`

**Found by.** A model tester of the fixes.

**Symptom.** After a recovery, with default settings, 11,856 wallets paid once, and each further one timed out. No wallet paid if others already held twice the budget.

**Cause.** The [fence for a second restore](sdk-second-restore-defeats-fence.md) cancelled two huge ranges, for which the ingress estimates 170 leaves for each wallet instead of 4.
At twice the budget, only a sender under 64 leaves gets more, so the fence could not finish.

**Fix.** That design is undone. No release had it.

**Test.** The two tests "with a nonce_leaf_budget of 1,000" in `recovery-fence.test.ts` failed with it.
