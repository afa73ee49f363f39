# A column `Paying to` was taken for the sender's

**Found by.** A model tester of the payouts.

**Symptom.** Another address in that column was ignored, and the payee id was paid.

**Cause.** `paying` had become a sender's role in any column name, which exempts the column from the recipient check.

**Fix.** It is a role only in the name of a wallet column, and not before `to`.

**Test.** `RefusesAnotherAddressUnderPayingTo` fails without the fix.
