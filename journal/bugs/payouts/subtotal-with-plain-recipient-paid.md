# Subtotals were accepted if the control values included them

**Found by** a model tester who wrote none of the [check of totals](totals-row-with-recipient-paid.md).

**How it showed.** With `--plain-ids`, and `--count` and `--total` from the file, a dry run accepted `Sales Total,5,11` below two rows of 5 and 6. Subtotals also hid a grand total.

**Cause.** A row was compared only with the sum of all others.

**Fix.** A row with a word as its id and a plain recipient is also compared with the two or more rows since the last such row. A payment that matches needs its recipient as an address.

**Test.** `SubtotalsAreRefusedDespiteControlValuesThatIncludeThem`.

**What remains.** A total passes if its label has a digit or its recipient is an address, and so does a subtotal among rows whose ids are all words. Each equals an ordinary row. A [later fix](misread-under-own-control-values.md) narrowed this.
