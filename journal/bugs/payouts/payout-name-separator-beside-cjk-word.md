# A separator beside a CJK word made a new payout

**Found by** a model tester of the command fixes.

**Symptom.** `张三 2027-01` and `张三2027-01` were two payouts, so a corrected file was paid again.

**Cause.** The [numeral grouping](payout-names-in-non-ascii-digits.md) counted every character with a numeric value, also in a word or beside a digit.

**Fix.** A separator counts between two decimal digits. Between two other numerals it counts only if the name has no CJK or other caseless word. No release has stored a grouping.

**Test.** `IgnoresASeparatorBesideAWordWithANumeralCharacter` fails without the fix.

**After the fix.** `工资 十/一` has the form of `张三/一月`, so it was one name with `工资 十一`, and an equal file was reported as paid. The entry now records such a grouping with a flag.
Another grouping still creates no payout, but fails with `payout_ambiguous`: `DifferentlyGroupedNumeralsBesideACjkWordAreDistinct` and `test_name_with_differently_grouped_cjk_numerals_is_refused`.
