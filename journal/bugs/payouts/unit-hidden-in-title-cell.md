# A title's formula or number format hid its unit

**Found by** a model tester of the [fixes to payout files](../../reviews/payout-files-and-clients.md).

**How it showed.** A dollar wallet paid a workbook whose title was the uncomputed `="Amounts in "&"EUR"`, or a date with the format `"Payroll in EUR, "mmm yyyy`. The copy of `add-ids` lost that text.

**Cause.** The check for units got only the stored values.

**Fix.** A title or footer reaches the check, and the copy, with the literal text of its number formats. One whose format changes a text is refused, and so is an uncomputed formula in a title.

**Cost.** A library's workbook with a formula above the header, even a sum, must be recalculated in a spreadsheet first.

A footer's uncomputed formula was [fixed later](unknown-unit-in-title-paid.md).

**Test.** `test_title_or_footer_that_may_show_a_unit_is_refused` in `test_workbook_writers.py`.
