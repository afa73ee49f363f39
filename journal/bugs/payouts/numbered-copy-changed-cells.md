# `add-ids` turned text into formulas, and refused cells into payable text

**Found by** a model tester of payout files.

**How it showed.** The text `=HYPERLINK(...)` was a formula in the copy, and `#REF!` was paid as a reference.

**Cause.** It checked only the recipient and the amount, and escaped nothing.

**Fix.** The reference and the currency get the payout's checks. Any other column is refused if a value is lost: an error, an uncomputed formula or a rounded number.
A workbook's text gets the apostrophe of the results file. A CSV file's fields stay as they were.

**Test.** `test_numbered_copy_has_no_formula_and_no_lost_value` in `test_workbook_writers.py`.

**Cost.** A payout refuses a reference with that apostrophe until it is removed.
