# `Amount (RM)` was paid in dollars

**Found by.** A model tester of the payment commands.

**Symptom.** With `--column 'amount=Amount (RM)'`, or below `Currency code: RM`, ringgit were paid as the wallet's dollars.

**Cause.** The vocabulary had no local abbreviations. An unknown word refused a file only directly after "Amounts in" or "Currency:".

**Fix.** A short word in the form of an abbreviation refuses the file where it is declared as the unit, or ends the amount column's name.
The local abbreviations of the Unicode CLDR also count after "in", as a phrase of their own, in a column `Unit` and after a split amount, and are accepted for their own currency.
A first attempt refused any two or three capitals after "in". It refused `Staff in NY`, and `Amount (RM)` for a wallet in ringgit, and missed `Rp`.

**Test.** `PayoutFile.RefusesAnUnknownAbbreviationInThePositionOfAUnit` and `LocalAbbreviationIsTheUnitOfItsOwnCurrency` fail without the fix.

**Cost.** Initials such as `RM`, alone in a cell of a title, need `--ignore-word`.
