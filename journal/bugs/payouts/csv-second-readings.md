# The other rows of a file decide between two readings of one

**Found by** model testers of the payouts.

**Symptom.** `8;20;1002;` paid 1,002.00 if only the rows ended in a delimiter, `8;1002` paid its reference, and `1,250 per month` paid 1.00. Two kinds of totals row were paid.
Ordinary files with `160 hours` and `80 hours`, numbered rows, a numeric date or a ledger account were refused.

**Cause.** Most checks saw one row, and compared its text with a list of spellings.

**Fix.** `ShortRowCheck` measures each row against the file's longest record, and against the integers of later columns. `SplitAmountCheck` classifies the text after the number by its
characters, and an unsplit row of the same class clears the others. A second recipient must be an existing wallet. A totals row is also known by the sum of the ids, by being the last of
six or more rows, or by an emptied field.

**Tests.** `RefusesAShortRowIfOnlyTheRowsEndInADelimiter`, `RefusesAShortRowWhoseAmountFitsALaterColumn`, `RefusesASplitAmountWithTextAfterAnyTerminator`, `AcceptsARowWhoseSecondReadingIsExcluded`,
`IntegerAmountsAcceptsANumberedNote`, `RefusesATotalWithTheLabelOfThePreviousRow` and `RefusesATotalWithAnUnknownLabelAndItsOwnRecipient` fail without the fix.

**Cost.** A file's only note such as `120 hours worked`, after an integer below 1,000, needs `--integer-amounts`.

**Open.** Each of these files has two authors who write the same bytes, so no reader serves both. Each has an expected failure.

| Bytes | One author means | The other means | Result |
|---|---|---|---|
| `7,1,250 Per Month` | 1,250 | 1, with a name like `250 Park Avenue` | Paid |
| `8;1002` as the only row | A reference, and no amount | 1,002, and no reference | Paid |
| `Yhteensä,8,18` after 5, 6 and 7 | A total in Finnish | A payee's name | Paid |
| `7` below `Maksaja`, `BTC` below `Asset`, the title `Palkat, tuhansina` | A sender, a currency, a scale | A row number, what was bought, a heading | Paid |
| `7,800,160 hours` or `7,800,1.` as the only row | 800 and a note | 800,160 or 800.1 | Refused |
| `1;8;20;` below `id;recipient;amount;reference;` | 20 to wallet 8 | 8 to wallet 1 | Refused |
| `Chan Wai Sum,4,10` after 5 and 5 | A payee | A total | Refused |
