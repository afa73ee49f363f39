# Two unnamed files with permuted extra fields had one identity

**Found by.** A model tester of the clients.

**Symptom.** After equal wages with `month,week` of `1,2`, the file with `2,1` was reported as paid, and paid nothing.

**Cause.** The key sums the hashes of the extra fields, without their rows and columns.

**Fix.** The entry's expiry height also encodes a 12-bit digest of each field's row and column name. A file with the key of a payout and
another digest fails with `payout_ambiguous`. A new key was rejected: earlier versions would miss the payout, and a paid file with a renamed
column or renumbered rows would be paid again with `--allow-repeats`.

**Test.** `test_extra_values_in_other_columns_are_not_reported_as_paid`, `test_extra_values_in_other_rows_are_not_reported_as_paid` and
`LayoutDigestCoversTheRowAndColumnOfEachExtraField`.

**Cost.** The second file needs a `--name`, and a renamed extra column `--payout-nonce`. A file with extra columns keeps four bytes of
memory for each row.

**Open.** One digest in 4,095 collides, and an entry of 0.2.0 has none:
`test_extra_values_in_other_columns_than_in_version_020_are_not_reported_as_paid` is expected to fail.
