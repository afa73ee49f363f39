# A total's number format hid its unit if the formula was uncomputed

**Found by** a model tester of the fix for [units in titles](unit-hidden-in-title-cell.md).

**How it showed.** A dollar wallet paid a workbook from openpyxl whose footer was `=SUM(C3:C4)` with the format `#,##0.00" EUR"`. With a number in that cell, the workbook was refused.

**Cause.** The reader passed a format's text to the check for units only for three kinds of computed cells.

**Fix.** It does so for an uncomputed formula too. The cost is that such a total in another currency is refused, like a computed one.

**Test.** Two cases of `test_title_or_footer_that_may_show_a_unit_is_refused`, which failed without the fix.

A title's conditional number format and later sections were [fixed afterwards](unknown-unit-in-title-paid.md).
