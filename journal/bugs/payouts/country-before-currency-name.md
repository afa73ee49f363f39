# "SA Rand" was paid in dollars, and "whole dollars" was refused

A model tester of the later fixes paid files with "Amounts in SA Rand" or a "Paid in" column of "Rwanda Franc" from a USD wallet.
Names of three words passed too. The titles "Amounts in whole dollars" and "Payroll (net dollars)" were refused.

**Cause.** An unknown word before "Rand" or "Franc" made it a surname anywhere, and any word before "dollars" was a country.

**Fix.** After "in" or "currency", and in a column such as "Paid in", a name is never a surname and may have three words. More countries
are known in any position. Words such as "whole" and "net" select no country.

**Tests.** `RefusesAnIntroducedNameOfAnUnknownCountry`, `RefusesEverySpellingOfAnotherCurrency` and `ReadsOrdinaryFiles`.

**Cost.** Both lists are finite. Another adjective before "dollars" is refused, and an unlisted country before "Pound" in a column
with an unrelated name still reads as a person.
