# A totals row with an id and a recipient was paid

**Found by** a model tester who took `--count` and `--total` from the file.

**How it showed.** The last row `Total,8,11` paid 11.00 to wallet 8.

**Cause.** With `--plain-ids`, any number is a recipient, and control values that include the row confirm it.

**Fix.** Among three or more rows, one is refused if its amount is the sum of the others, a field of its id has three characters and no digit, and its recipient has no checksum. No sum or count is an address, so writing the address pays it.

**Test.** `TotalsRowIsRefusedDespiteControlValuesThatIncludeIt`; its first file was an expected failure.

**What remains.** [Some subtotals](subtotal-with-plain-recipient-paid.md) pass under such control values. So does `a,7,1,250` under the header `id,recipient,amount,reference`: every spreadsheet shows the amount 1 and the reference 250, which is
also an ordinary row. `MisreadFileIsRefusedDespiteControlValuesFromTheSameReading` keeps that as an expected failure.
