# A marker's separator hid a revised reference

**Found by** a model tester of the fixes.

**Symptom.** `#2027-0123 Hosting-corrected` was paid after `#2027-0123 Hosting-v2`, as were five similar forms.

**Cause.** The [punctuation of the original](payout-revision-punctuation-and-case.md) extended to the next space on both sides at once, so it included the separator.

**Fix.** Each side also ends at `-`, `_`, `,` or `:`, independently of the other. Without a leading marker, the original may start where the reference does.

**Test.** All six forms in `SeparatorOfAReplacedMarkerIsNotPartOfTheOriginal` failed without the fix.

**Open.** `[v2] #1002` and `Rev 2, #1002` are paid after `#1002`, and `Rev 2: #1002` after `Rev 1: #1002`. Before a bare number, a version may start a serial number,
as in `V02-2027`. A wider rule could refuse such rows, and was not attempted. `FindsALeadingVersionOfABareNumber` is the expected failure.
