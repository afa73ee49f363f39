# Open: some full-width separators still hide a revision marker

**Found by** a model tester of the lock proofs, on real processes.

**Symptom.** After `1001`, a payout paid `1001：v2`, `1001［v2］`, `1001＿v2` and `Corrected：1001` with another amount, although it refuses `1001[v2]`. `・` and `〔〕` hide a marker too.

**Cause.** The [earlier fix](payout-full-width-punctuation.md) added only U+3000 to U+3002, U+3008 to U+3011 and U+FF01 to U+FF0F to `get_separator_size`.
Other full-width punctuation counts as letters of the stem.

**Not fixed.** No fix was attempted. Give `--amend`.

**Test.** `test_revision_marker_after_any_full_width_separator_is_refused` is expected to fail for each of five separators.
