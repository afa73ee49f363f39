# Test of the checks for misread and reformatted payout files

By a model tester who wrote none of the change. It ran about 60 files against a real cluster, with the commands of 0.3.0 and of the commits before and after the change. No Excel was available.

| Tried | Result |
|---|---|
| 30 files of 1,000 rows: five kinds of id; equal, round and random amounts; addresses and wallet ids | Four were [refused falsely](../bugs/payouts/ordinary-files-refused-as-misread.md) |
| Copies by `add-ids` of 0.3.0 and of this version, from openpyxl, XlsxWriter, LibreOffice and CSV | Two more false refusals. The line with the precision survived LibreOffice's xlsx and CSV. |
| 16 titles | Seven dates were newly refused |
| One payroll with dated and numeric ids from the three writers, both date systems and CSV, without results | Each row was paid once. Its serial numbers were refused, and the next month was paid. |
| A dry run of a million rows, twice on three shared cores | 3.4-3.5 s before, 7.5-8.0 s with the date in a column, and 3.6-3.7 s with it in the template's text |

The longer dry run is needed: ids are hashes, so each other form takes a look-up. No function has 8% of the command's profile.

## The arguments for what remains

| Argument | Verdict |
|---|---|
| [`1,250` among full rows, a subtotal among words, a subtotal of one row](../bugs/payouts/misread-under-own-control-values.md) | **Holds.** Each equals a common valid file. |
| A total with a label like `SUM-3`, or an address of its own | **Holds only for subtotals and short files.** A grand total of eight or more rows is [now refused](../bugs/payouts/grand-total-with-ordinary-id-paid.md). |
| [A number that lost its separators](../bugs/payouts/reformatted-id-paid-again.md) | **Holds only for points and spaces**, and as a choice. Commas and apostrophes are [now refused](../bugs/payouts/grouped-id-paid-again.md). |
| A serial number that became its month | **No impossibility**, and none was claimed. The ledger can tell, at 62 look-ups a row. That was not built. |

## Altered tests

| Test | Verdict |
|---|---|
| `NumberedCopyHasNoAmountThatMayBeRounded` | As strict: the rounded amount is not paid, and both sides of the limit are asserted |
| `NumberedCopyIsCsv` | Still compares the whole copy |
| `MisreadFileIsRefusedDespiteControlValuesFromTheSameReading` | Stricter: the two removed files must now be refused in another test |
| `test_date_that_became_a_formatted_serial_number_is_not_paid_again` | Stricter |

This tester changed `1,042` to `1.042` in the expected failure `test_number_that_lost_its_separators_or_became_a_month_is_not_paid_again`; a passing test now has the former.
`test_formatted_number_in_an_id_is_not_paid_again_from_the_csv_export` relied on `1,042` being paid. It now also runs the file with `1042`, and still requires exactly one payment. The random files of `test_payout_model.py` now move a row that is a grand total by chance. These changes and the fixes have no review.
