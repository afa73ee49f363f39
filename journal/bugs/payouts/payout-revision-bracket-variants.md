# Spaces or punctuation at brackets hide a revised reference

**Found by.** A model tester of the payouts.

**Symptom.** `Corrected ( INV-1 )` and `Corrected (INV-1).` with another amount were paid after `INV-1`.

**Cause.** The candidates for the original lose their brackets only if these end the reference, and keep the spaces inside them.

**Fix.** [Comparing stems](payout-reference-stems.md) ignores punctuation.

**Test.** `test_revision_with_spaces_or_punctuation_at_its_brackets_is_refused` fails without the fix.
