# A quoted note between two line breaks was refused

A model tester of the later fixes got `csv_invalid` for a note with a comma that starts and ends with a line break.

**Cause.** `hides_row` took both quotation marks for ditto marks.

**Fix.** Text that is shorter than a row and has no two numbers counts as one only if a mark has a delimiter on its line.

**Test.** `ReadsOrdinaryFiles`. The fix has no cost.
