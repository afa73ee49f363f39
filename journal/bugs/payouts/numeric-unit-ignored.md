# A numeric currency code or scale was ignored

**Found by** a model tester who wrote none of the check of titles.

**How it showed.** Dry runs accepted USD payouts with the title `Currency: 978`, which is the euro's numeric code, or the footer `Amounts in,,1000`.

**Cause.** The words were neutral, as was every number that is no power of ten or is in the amount column.

**Fix.** A number, or the word "sum", is not neutral directly after a word such as "in" or "currency", also in the next cell. It then needs `--ignore-text`, which is the only cost.

**Test.** `NumberInThePositionOfAUnitIsRefused`.
