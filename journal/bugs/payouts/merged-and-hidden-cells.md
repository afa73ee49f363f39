# Merged cells counted only for their first row, and hidden rows were paid

**Found by** a model tester of payout files; the manual stated the hidden rows.

**How it showed.** With PHP in a merged range of three rows, `wallet open-file` opened two wallets in USD. A filtered payout paid rows that no reviewer saw.

**Cause.** The reader ignored `mergeCells`, and the attributes of rows and columns.

**Fix.** Each is refused in a column that is read. Skipping a hidden row would be as silent as paying it. Merged titles and totals rows stay valid.

**Test.** `HiddenRowIsNeitherPaidNorSkipped` in `workbook_test.cpp`, and `test_workbook_writers.py`.

**Cost.** 4 bytes of memory a row, because the ranges follow the rows in the file.
