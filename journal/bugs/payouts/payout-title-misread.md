# A title selected the wrong currency or scale

**Found by** a model tester of the fourth round of fixes. A model tester of the clients found the same in the amount column's name.

**How it showed.** "Suppliers in Turkey - euros" was paid from a wallet in lira, and "Payroll (thousands of pounds)" unscaled, both as in 0.2.0.
So was a column "Amount in pesos" in dollars. "Salaries paid in March (Sterling)" was refused for a wallet in sterling.

**Cause.** The code parsed phrases. A country outvoted the currency after it, a name counted only after words such as "in", and titles,
column names and fields each had their own short list. Three fixes had extended those lists.

**Fix.** Amounts have one reading, which no text selects: whole units of the sender's currency. Text can only refuse a file. Every word that
names another currency or a scale does so, wherever it stands, and no other word can outvote it. One function checks titles, the amount
column's name, and a name above an empty column, in payout, legs and genesis files. The names of currencies and countries come from the
Unicode CLDR through ICU, in eight languages, and our tables of them are deleted. The CLDR has no names of subunits or plurals of scales, so
those are still a list.

Context matters in three places. After "Amounts in" or "Currency:", an unknown word refuses too. A name of several currencies, such as "dollars", is refused after an unknown word, or if another of its
countries is named. A homonym such as "real", "Mark" or "m" counts only where a unit stands.

A model tester of the operators' tools found "in dollars" above the minor units of a genesis. There, a currency's name or symbol refuses too, and its code does not.

The message quotes the word, and `--ignore-word WORD` states that it is no unit. A blanket option was rejected, because a script would always pass it.

"Payroll, with the last three zeros left out" was still paid unscaled, so words that describe a scale, such as "zeros" and "multiply", refuse too.

**What stays open.** The Finnish "Palkat, tuhansina" (in thousands) is paid unscaled. Only its meaning distinguishes it from "Palkat, tammikuu"
(January), so a rule without any vocabulary must refuse both, and with them every file with a title. Released versions read such
files, and exports commonly have one, so that was rejected.

**Test.** `test_payout_titles.py`, with the Finnish title as an expected failure, and `PayoutFile.NoSurroundingTextHidesAWordForAnotherUnit` with its neighbours.

**Cost.** The command links ICU. A title such as "Euro Logistics" has the form of "Euro payroll", and now needs `--ignore-word Euro` for another currency.
