# A pain.001 whose id resembled a date could not be paid

**Found by** a model tester of the [check for months in any language](localized-month-changed-id.md), which caused it.

**How it showed.** The `EndToEndId` `12/2027` or `api-7` was refused. Version 0.3.0 paid both. No template gives the same id from a message, so one that was half paid could not continue.

**Cause.** The check for dates that a spreadsheet rewrote also ran on messages.

**Fix.** A message is exempt from it, as from the limit of 15 digits.

**Test.** `AcceptsAnIdThatResemblesADate` in `credit_transfers_test.cpp`.

**Cost.** A converter that copies a spreadsheet's `Jan-27` into a message is no longer noticed, except by the results file.
