# Two payout names in non-ASCII digits were one name

**Found by.** A model tester of the clients.

**Symptom.** After `--name ۱۴۰۵/۱/۱۱`, the same file with `--name ۱۴۰۵/۱۱/۱` exited with 0 and `is_already_paid`.

**Cause.** Normalization kept a separator only between ASCII digits.

**Fix.** It keeps one between any two Unicode numerals. The old key still matches, but only entries that an earlier version wrote.

**Test.** `test_names_with_differently_grouped_non_ascii_digits_are_distinct` fails without the fix.

**Cost.** Version 0.2.0 takes such a name of a newer payout as a new name. Its own entries stay ambiguous, since the log has only the hash:
`FindsTheKeyOfVersion020ForNonAsciiDigits` has the expected failure.
