# New checks refused ordinary payout files

**Found by** a model tester of the [checks of payout files](../../reviews/payout-file-checks.md), in dry runs of files that 0.3.0 accepts. No release has these refusals.

| Refused | Cause | Fix | Test |
|---|---|---|---|
| `INV-46418`, and two of 50,000 rows that `add-ids` numbered, once the sender had used the key `2027-01` | Any label of a number counted as a currency format, so the whole id became a date | A labelled number needs groups or two decimals, unless the label is `$` | `NumberAfterAPrefixIsNoSerialNumber`, `test_invoice_number_is_paid_although_a_month_is_a_used_key` |
| 40 to 93 of 1,000 rows with four round amounts, and user names or random letters and digits as ids, even with addresses | Every id without a digit was a label, and one coincidence made equal neighbours suspect | If three labelled rows equal no sum, a row is compared only with all rows, and with all since the previous label, and an address exempts it | `IdsWithoutDigitsAreNoLabelsIfSeveralAreNoSums` |
| The copy that `add-ids` made of a workbook, with the amount 8 and the reference 250 | An empty last cell gave a short row, so `8,250` could be one amount | The copy of a workbook has all fields in each row | `test_numbered_copy_of_rows_with_empty_last_cells_is_paid` |
| Titles with `20270131`, `01/27`, `9:30` after a date, or `1-15 January` | They matched no date, and their `--ignore-text` would change with each file | They are dates | `NumberThatIsNoDateOrTotalIsRefused` |

Each test failed without its fix.

**Cost.** Among three or more ids that are words, a subtotal passes again if it is above its rows, has one row, or has an address. `USD 46418` is not compared with its date.

**What remains.** Such a copy by 0.3.0 is still refused, since it equals the copy of a CSV file with a split amount. Writing `8.00`, or saving it from a spreadsheet, keeps its ids.
A short file with few such ids can still be refused for a coincidence.
