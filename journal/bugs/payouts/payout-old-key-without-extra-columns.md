# A cancelled or replaced unnamed payout of 0.1.0 was paid if its file had an extra column

**Found by.** A model tester of the operator's tools.

**Symptom.** Repeating the original command after the upgrade paid every row.

**Cause.** The key of 0.1.0 omits extra columns, so the file seemed new, and no paid row resembled it.

**Fix.** A new, unnamed payout fails with `payout_similar` if an old entry after its predecessor has the key of its rows alone. The error gives
`--payout-nonce` and `--after-nonce`. Selecting that payout automatically was rejected: the extra column may name a later period.
`--allow-repeats` declares further payments, as for any similar file.

**Test.** `test_cancelled_file_of_version_010_with_an_extra_column_is_not_paid`.
