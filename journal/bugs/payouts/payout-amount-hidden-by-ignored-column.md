# `--ignore-column 'Amount (%)'` hides `Amount` too

**Found by** a model tester of the fixes.

**Symptom.** With the header `recipient,Amount,Amount (%),Payment amount`, the last column is paid, and the file is not refused as ambiguous. Release 0.2.0 does the same.

**Cause.** Ignored names are compared without case and punctuation.

**Open.** No fix was attempted. An exact match would change which columns an already started payout reads when its command is repeated, which needs upgrade tests.

**Test.** `IgnoredColumnDoesNotHideOneThatDiffersInPunctuation` is the expected failure.
