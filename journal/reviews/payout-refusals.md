# Test of how often a right payout file is refused

By a model tester who wrote none of the [change](payout-file-checks.md). It ran the commands of 0.3.0 and of this version against a real cluster. No Excel was available.

| Tried | Result |
|---|---|
| Dry runs of 1,280 generated files of 1 to 100,000 rows: 11 kinds of id; equal, round, salary and random amounts; CSV, openpyxl and XlsxWriter | 0.3.0 refused none, and this version 6, as totals. All 6 had wallet ids, four round amounts and words in ids, and passed with addresses. One, of 100,000 rows, had 111 errors. None of the 668 with addresses was refused. |
| 400 files of round invoices, grouped by address, with a word in a quarter of the ids | 8 were refused as totals, and passed in another order |
| Four rents and a deposit to one address | [No order passed](../bugs/payouts/refusals-advised-changing-paid-ids.md). Two files paid each row once. |
| 11 pairs of ids, of which 0.3.0 had paid both, one or none, continued with and without results | Nothing was paid twice. 0.3.0 refused one pair itself. `46.000` and `1/2027` were refused, as the changelog says, and [`1,042` without a final row](../bugs/payouts/begun-payout-with-grouped-ids-refused.md). |
| Following the messages for four forms that 0.3.0 had paid | [Paid twice without results](../bugs/payouts/refusals-advised-changing-paid-ids.md) |
| Two workbook payrolls of 40,000 rows, killed under 0.3.0, and continued from LibreOffice's xlsx with results and its CSV without | The debits were exact |
| A partly paid file whose last row has half the total | Refused, and paid exactly after the move |

The rules for totals were not narrowed. Each of these refusals has a remedy that keeps the ids, and a narrower rule would pay some subtotals.

## Altered tests

| Test | Verdict |
|---|---|
| `test_formatted_number_in_an_id_is_not_paid_again_from_the_csv_export` | Weaker: the formatted files ran only before the payment, so neither met a used id. They now also run after it. That addition has no review. |
| `test_number_that_lost_its_separators_or_became_a_month_is_not_paid_again` | As strict: `1.042` shows the same bug, and a passing test has `1,042` |
| `test_payout_model.py` | As strict: it reorders only a file that is now refused, and draws the same random numbers |
| `NumberThatIsNoDateOrTotalIsRefused` | Stricter: it keeps every title, and adds two refused and seven accepted ones |
