# Two payout names in non-ASCII digits were one name

**Found by.** A model tester of the clients.

**Symptom.** After `--name ۱۴۰۵/۱/۱۱`, the same file with `--name ۱۴۰۵/۱۱/۱` exited with 0 and `is_already_paid`.

**Cause.** Normalization kept a separator only between ASCII digits.

**Failed attempt.** A separator was kept between any two Unicode numerals. A model tester of the payouts showed that version 0.2.0 then
missed the key of every such name, even `۱۴۰۵/۱۰`, and paid the file again. A second payment cannot be undone and an omitted one can, so the change was reverted.

**Fix.** The key stays, and the entry's expiry height, which 0.2.0 does not read, has a digest of the grouping. Only a second name with the same key and another
digest gets a key of its own. Version 0.2.0 takes that name for the first, as it always did.

**Test.** `test_names_with_differently_grouped_non_ascii_digits_are_two_payouts` fails without the fix. `EntriesKeepEachGroupingDistinctInEverySpelling` covers the encoding.

**Payouts of 0.2.0.** That version wrote the same entry for both names, so nothing can separate its payouts. A `--name` with consecutive non-ASCII numerals that matches one now fails
with `payout_ambiguous`: `FindsTheKeyOfVersion020ForNonAsciiDigits`. `NormalizationIsFixed` holds the key of version 0.2.0.

**Cost.** Repeating such a payout of 0.2.0 needs `--payout-nonce`, even with its exact name. `--after` still takes the name.
