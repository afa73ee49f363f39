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

**Decision for titles.** Nothing recognizes a unit. A line around the rows passes if it has only the wallet's currency, numbers that are no power of ten, and 29 fixed words of which no
sequence states a unit. Any other line needs `--ignore-text` with its text. A workbook's cell must show a known text: an uncomputed formula other than a sum, or a conditional format, is refused.

The first design refused the units that it knew: the CLDR's currencies, five English words, and unknown words after "in". Model testers passed it repeatedly, last with `Sterling`, `mn` and `USD/100`.
A word that the new list lacks costs an option, not a payment, so the list need not grow.

| Option | Why not |
|---|---|
| Refusing every title, as for legs | Exports commonly have one, and 0.3.0 paid them. |
| Acknowledging every title, with no list | `Total` and `Payroll January 2027` would break most files, and the second changes each month. |
| One flag for all titles | A profile would keep it, and hide next year's "in thousands". |
| Accepting a title that names the wallet's currency | "Thousands of USD" does. |
| The vocabularies of 0.2.1 | They took three files, grew with every test, and still missed Finnish. |
