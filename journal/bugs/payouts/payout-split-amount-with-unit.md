# `1,12,50 €` paid 12 dollars

**Found by.** A model tester of the payment commands.

**Symptom.** Below `recipient,amount,reference`, the row paid 12.00 with the reference `50 €`.

**Cause.** A split was suspected only if the joined fields were a valid amount in the wallet's currency.

**Fix.** The name or symbol of any unit is removed before that test.

**Test.** `PayoutFile.RefusesASplitAmountWithAnyUnit` fails without the fix.

**Cost.** A note such as `50 €` after an integer amount needs that amount with decimals.
