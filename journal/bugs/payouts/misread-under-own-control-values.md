# Control values from a misread file confirmed totals and split amounts

**Found by** model testers who computed `--count` and `--total` from the file.

**How it showed.** Dry runs accepted `Total 2027,8,11`, subtotals above their rows or of one row, a total with its neighbour's address, and `a,7,1,250` beside rows that omit their reference.

**Cause.** A label could have no digit, and was compared only with all rows since the previous label. A split amount was noticed only in a row longer than the header.

**Fix.** Both checks use the file's structure, and know no word.

- A row with a word in its id is compared with every run of two or more less word-like rows that starts directly above or below it. An address exempts it only if the adjacent row of the run has another recipient.
  One row suffices if the file has another total, or if the labelled rows sum to all others and the amounts differ.
- Two fields like `1,250` are refused if any row is shorter than the header, since the count of fields then proves nothing. `1,250.00` is always refused if its second part is in a column that is read.

**Tests.** `EveryRowThatMayBeASubtotalIsListed`, `RefusesASplitAmountThatFillsAnOmittedColumn` and `test_control_values_of_a_misread_file_do_not_confirm_it` fail without the fix.

**Cost.** More coincidences are refused in files that mix ids with and without words. The remedies change no id: write the address, move the row, or write `1.00`.

## What remains

Each of these files, with the same options, is also a list of intended payments. A reader sees the same bytes, so it pays both or refuses both.
`MisreadFileIsRefusedDespiteControlValuesFromTheSameReading` has exactly these five.

| Rows | Misread | Intended | A test that requires such a file to pay |
|---|---|---|---|
| `a,7,1,250`, where every row has four fields | 1,250 without a reference | 1.00 for invoice 250, as any spreadsheet saves it | `AcceptsAnOrdinaryRowThatResemblesAMalformedOne` |
| 5, 6, then `SUM-3,8,11` | A label with a digit in its word | An invoice of the series SUM | `TotalsRowIsRefusedDespiteControlValuesThatIncludeIt`, with `INV-3` |
| 5, 6, then `Total`, another valid address, 11 | A total | A payment to the company Total. No sum, count or copied cell yields that address. | The same |
| `Ana` 5, `Bob` 6, `Sales` 11, `Eve` 1 | A department | A surname | `SubtotalsAreRefusedDespiteControlValuesThatIncludeThem`, with `Eve` |
| `a1` 5, `Sales` 5, `b1` 6 | The only subtotal, of one row | Two equal payments | The same, with `bonus` |

Refusing both is possible, so this shows only that no reader is right for both authors. It would refuse every small integer before a short invoice number, and every amount that equals its neighbour or the sum of two.
Control values from the system that computed the payments expose all five.

A [review](../../reviews/payout-file-checks.md) upheld the equality, but not that cost for a grand total of many rows, which is [now refused](grand-total-with-ordinary-id-paid.md). It also [narrowed the first check](ordinary-files-refused-as-misread.md).
