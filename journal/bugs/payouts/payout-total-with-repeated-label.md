# A total with the previous row's label is paid

**Found by.** A model tester of the payouts.

**Symptom.** `7,700.00,,Total Produce` is paid below rows of 600.00 and 100.00, if the latter has the same name.

**Cause.** `is_sum_of_rows_above()` ignores a repeated label, so that a file with `Invoice total` in every row is accepted.

**Fix.** A repeated label counts if the row empties a field of the previous one, has its recipient, and sums at least two rows.

**Test.** `RefusesATotalWithTheLabelOfThePreviousRow` fails without the fix.
