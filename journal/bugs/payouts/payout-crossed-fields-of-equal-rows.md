# Equal rows with crossed extra fields had one layout digest

**Found by.** A model tester of the fixes.

**Symptom.** After two equal transfers with `jan,2` and `feb,3`, the file with `jan,3` and `feb,2` was reported as paid.

**Cause.** The [layout digest](payout-extra-fields-share-identity.md) was linear in the fields of equal rows.

**Fix.** Each row's transfer and fields are hashed together before the sum. No release has recorded the earlier digest.

**Test.** `LayoutDigestDistinguishesCrossedFieldsOfEqualRows`.
