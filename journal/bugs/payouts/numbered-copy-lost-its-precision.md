# The copy of `add-ids` hid a rounded amount in a currency with over three decimals

**Found by** a model developer of the [first fix](numbered-copy-had-rounded-amount.md).

**How it showed.** With eight decimals, a payout refused the number 12345678.1 in a workbook, but accepted its numbered copy.

**Cause.** The check needs the currency and the fact that the amount was a number. `add-ids` lacks the first, and its copy lost the second.

**Fix.** If any amount is a number, the copy ends with `Decimals kept by the spreadsheet: N`, which is 15 minus the most integer digits. A payout refuses a currency with more decimals, so the copy and the workbook get the same answer.

| Other option | Why not |
|---|---|
| Requiring the currency | It breaks every existing use with a workbook |
| Assuming four decimals, the most that the commands create | The format allows 18, and ordinary amounts from 10^11 would be refused |

**Tests.** `NumberedCopyHasNoAmountThatMayBeRounded`, and `test_numbered_copy_of_a_workbook_pays_only_amounts_that_kept_every_decimal` with four decimals, fail without the fix.

**Cost.** One more line without a recipient, which other readers of the copy must skip. Copies that 0.3.0 made lack it, as does a spreadsheet's own CSV export.
