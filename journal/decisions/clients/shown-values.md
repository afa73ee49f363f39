# A file is paid only as it is shown

**Problem.** Model testers paid other recipients, amounts and currencies than a file showed, through number formats, uncomputed formulas, merged cells and titles.
The reader refused the dangers that it knew, so each new one was paid.

**Decision for cells.** One function accepts a row for every command, from a list of what is allowed. An amount's format is General, or digits with an optional grouping
and enough decimals, beside the wallet's currency. ICU maps a symbol's locale to its currency. A text's format shows it unchanged. Everything else is refused.

| Option | Why not |
|---|---|
| Rendering each format, and paying the text | It needs a spreadsheet's formatter, and would change the ids of paid rows. |
| A list of whole format codes | Each writer and locale spells the accounting format differently. |
| A first pass for merged ranges | It parses the sheet twice. Every caller waits for all errors anyway. |
| Copying a merged value to each row | The CSV export has it only once, so the two formats would pay differently. |

Fonts, fills and drawings over a cell are not examined.

**Decision for titles.** Text can only refuse a file. It does so for a currency's symbol, code or English name from the CLDR that is not the wallet's; for a scale
beside a currency; and for any unknown word where a unit stands, after "in" or "currency". Five words that the CLDR lacks refuse anywhere: cent, pence, minor, thousand and million.

| Option | Why not |
|---|---|
| Refusing every title, as for legs | Exports commonly have one, and 0.3.0 paid them. |
| Accepting a title that names the wallet's currency | "Thousands of USD" does. |
| The vocabularies of 0.2.1 | They took three files, grew with every test, and still missed Finnish. |
