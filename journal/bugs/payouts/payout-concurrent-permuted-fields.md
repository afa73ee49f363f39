# Two concurrent files with permuted extra fields both succeeded

**Found by.** A model tester of the fixes.

**Symptom.** Files with `month,week` of `1,2` and `2,1` ran at once. Both succeeded, and the rows were paid once.

**Cause.** Their entries differ only in the [layout digest](payout-extra-fields-share-identity.md), which is in the expiry height. Each run compared only the final entry's operation with its own.

**Fix.** A run also compares the digest. If that differs, it selects its payout again, and fails with `payout_ambiguous`.

**Test.** `test_concurrent_files_with_permuted_extra_values_do_not_both_succeed`.
