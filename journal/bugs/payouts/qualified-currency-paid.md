# "NZ dollar" was paid as US dollars, and "Wei Dong" was refused

A model tester of the command fixes found both. 0.2.0 had neither.

**Cause.** The parser of currency names discarded any first word, and titles were not checked for codes after "in".

**Fix.** A code or a known country selects the currency. An unknown qualifier matches none, unless the name is also a surname: that
pair names no currency, which a currency column refuses too. `?` is no longer an empty currency.

The same tester reported three more misreadings:

| File | Was | Fix |
|---|---|---|
| A `Unit` column of `cents` | Read as dollars | A fraction or multiple counts as another currency |
| Ditto marks around a short row | The row was lost | Such a field is refused whatever its number of delimiters |
| The title `Payments,1,Total,USD 5.00` | Refused as a payment | An amount after a total's label is no payment |

**Tests.** In `PayoutFile`: `RefusesEverySpellingOfAnotherCurrency`, `QualifierSelectsOneCurrencyOfAName`,
`RefusesDittoMarksAroundAShortRow` and `ReadsOrdinaryFiles`.

**Cost.** A file with the right currency under an unlisted country must use its ISO code.
