# Two more forms of a rewritten date changed the id

**Found by** a model tester of the [check for rewritten dates](localized-month-changed-id.md).

**How it showed.** With the period `1/31/2027 12:00:00 AM` or `31-01-27` for `2027-01-31`, and without the results file, a salary was paid again.

**Cause.** `AM` counted as a word that is no month, and three short numbers counted only with points or slashes.

**Fix.** `AM` and `PM` after a time are skipped. Three pairs of digits with hyphens are a date if the second is a month.

**Test.** `RefusesADateThatASpreadsheetOfAnyLanguageRewrote` in `payout_file_test.cpp`.

**Cost.** An id field such as `10-11-12` is refused. Another template gives the same id.
