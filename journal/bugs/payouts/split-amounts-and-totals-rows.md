# Split amounts and totals rows were paid

A model tester of the paying commands found that `19,9` paid 19.00, that `3,Total,600.00` paid wallet 3, and that a payment above
the header was dropped.

**Cause.** A short fraction counted as evidence against a split, `--column amount=` disabled the check, a split before the
recipient was exempt, and only the reference could label a total.

**Fix.** Every fraction counts, and only a row that no split can produce refutes one. The override is its own flag,
`--integer-amounts`. Any field can label a total, also in the first row. A title with a recipient and an amount is refused. The
change only refuses files or accepts refused ones, so no accepted file has another identity.

**Test.** `PayoutFile.RefusesSplitAmountsTotalsAndRowsAboveTheHeader`.

**Cost.** A file that relied on `--column amount=` as the override needs the flag.
