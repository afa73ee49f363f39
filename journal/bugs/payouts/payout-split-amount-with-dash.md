# The unquoted amount `1,250.-` paid 1

**Found by.** A model tester of the payouts.

**Symptom.** The row paid 1.00 with the reference `250.-`.

**Cause.** The joined text did not parse as an amount.

**Fix.** A dash for no decimals is a suffix, like `/-`.

**Test.** `RefusesASplitAmountWithADashForItsDecimals` fails without the fix.
