# Further full-width separators hid a revision marker

**Found by** a model tester of the lock proofs, on real processes.

**Symptom.** After `1001`, a payout paid `1001：v2`, `1001［v2］`, `1001＿v2` and `Corrected：1001` with another amount, although it refuses `1001[v2]`. `・` and `〔〕` hide a marker too.

**Cause.** The [earlier fix](payout-full-width-punctuation.md) added only U+3000 to U+3002, U+3008 to U+3011 and U+FF01 to U+FF0F to `get_separator_size`.
Other full-width punctuation counts as letters of the stem.

**Fix.** ICU's categories replace the list: all punctuation, spaces and full-width symbols are separators. The checksum of the cached fingerprints covers the Unicode version.

**Test.** `AnyUnicodePunctuationSeparatesAMarker` fails without the fix. `test_revision_marker_after_any_full_width_separator_is_refused` was an expected failure.

**Cost.** The fingerprints are fetched again after a change of the Unicode version.
