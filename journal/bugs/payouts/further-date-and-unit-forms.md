# Two more forms of dates, and two of units, passed

**Found by** a model tester of the [checks of payout files](../../reviews/payout-file-checks.md).

**How it showed.** A dry run accepted the ids `01-31-27` and `1/31/27 12:00 a.m.`, the title `in 1 000 USD`, and the amount column `amount_eur_net` of a dollar wallet.

**Cause.** A date with hyphens had to have its month in the middle, and `a.m.` was two words. A space split the scale, and a lower-case code counted only at the end of a name or before `amount`.

**Fix.** The checks cover these forms. An id such as `10-20-30` is now refused as a date too.

**Test.** New cases of `RefusesADateThatASpreadsheetOfAnyLanguageRewrote`, `RecognizesNumericScalesAndAbbreviationsInATitle` and `RecognizesAUnitInAnyCaseOfTheAmountColumn`.
