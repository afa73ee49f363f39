# A reference with bars broke its results, an empty column name was refused, and a small workbook took 12 s

**Found by** a model tester of payout files.

**How it showed.** `|id|sender|attempt|outcome|` made the payout's own results `results_invalid`. The documented `--ignore-column ''` exited with 2. A cell in column XFD of 999 rows took 12 s of CPU.

**Cause.** A header under a second delimiter counted even inside a row. The check for unset shell variables had no exception. The search for the header case-folded each empty field.

**Fix.** A later line that contains the first header's delimiter is a row. An option can declare that it takes the empty value. An empty field is compared without ICU.

**Test.** `ReferenceThatResemblesAHeaderIsText` in `payout_file_test.cpp`, and `test_unnamed_column_can_be_ignored` in `test_payout.py`. No test asserts the speed.

**Cost.** None.
