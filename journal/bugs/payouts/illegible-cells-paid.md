# Cells that no reviewer could read were paid

**Found by** a model tester of the [check of hidden cells](merged-and-hidden-cells.md).

**How it showed.** A row or a column of one pixel was paid, and so was an amount that a data bar replaced.

**Cause.** Only the size 0 counted as hidden, and only a conditional format with a number format was examined.

**Fix.** A row below 4 points and a column below one character are hidden. A rule with `showValue="0"` is refused like a conditional number format.

**Test.** `test_cells_that_may_show_something_else_are_refused` in `test_workbook_writers.py`.
