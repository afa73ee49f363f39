# `1,250/- only` paid 1, and `--integer-amounts` refused an ordinal

**Found by.** A model tester of the payouts.

**Symptom.** The unquoted `1,250/- only` paid 1.00. `7,800,1.` and `7,800,071*******` were refused even with `--integer-amounts`, a regression.

**Cause.** A terminator had to end the field, and any punctuation counted as one despite the option.

**Fix.** Text may follow `/-`, `/=` and `.-`. With the option, periods and asterisks alone are no terminator.

**Test.** `RefusesASplitAmountWithTextAfterItsTerminator` and `IntegerAmountsAcceptsAnOrdinalOrAMaskedNumber` fail without the fix.

**Later.** `250/month` and `250+VAT` were still taken for notes. [Evidence from the whole file](csv-second-readings.md) replaced this check.
