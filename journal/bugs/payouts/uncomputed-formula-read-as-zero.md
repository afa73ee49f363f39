# A formula that was never computed was read as 0 or as empty

**Found by** a model tester of payout files.

**How it showed.** XlsxWriter's `=VLOOKUP(...)` paid wallet 0 and changed ids. A text formula without a result paid a row in EUR in USD.

**Cause.** Only an empty value of a numeric cell counted as uncomputed. XlsxWriter stores 0, and sets `fullCalcOnLoad`.

**Fix.** Every formula of such a workbook is uncomputed, as in the manual mode without `calcOnSave`. So is a text formula without a value, and each cell that an
uncomputed array formula fills. A totals row is recognized before its cells are checked, so its `SUM` refuses nothing.

**Test.** `FormulaNeedsAComputedResult` in `workbook_test.cpp`, and `test_workbook_writers.py`.

**Cost.** A library's workbook with formulas in a column that is read must be recalculated first, even if its program stored the right results.
