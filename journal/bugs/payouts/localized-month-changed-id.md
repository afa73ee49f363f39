# A month that a spreadsheet rewrote in another language changed the id

**Found by** a model tester who followed up leads.

**How it showed.** `2027-01` became `janv-27` or `01.2027`, and the salary was paid again without its results file.

**Cause.** The check knew twelve English abbreviations, and no numeric month.

**Fix.** The list is deleted. A field is refused if it has a date's shape, and its word is a month in the Unicode CLDR, for any language with a Windows locale id. The shape
alone cannot decide, since `inv-27` has it too. No id is normalized, because that would pay its row again.

Still open: without the results file, a date that became a serial number, like any other edit of an id, is a new obligation. The ledger has only the id's hash.

**Test.** `RefusesADateThatASpreadsheetOfAnyLanguageRewrote` in `payout_file_test.cpp`, and `test_payout_rewritten_ids.py`, which also has the expected failure.

**Cost.** A field such as `12/2027` or `pro-12` is refused. Another template gives the same id.
