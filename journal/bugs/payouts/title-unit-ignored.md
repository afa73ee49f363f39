# A title that stated another currency or unit was ignored

**Found by** a model tester who repeated the bugs of earlier versions.

**How it showed.** `Currency,EUR` and `Amounts in cents` were paid in dollars. Version 0.2.1 refused both.

**Cause.** Version 0.3.0 relied on the control values, which people also take from the file.

**Fix.** Titles, lines without a recipient and the amount column's name are checked; see the [decision](../../decisions/clients/shown-values.md). A row with more fields than the
header is refused if its amount and the next field may be one number.

[Later fixed](unknown-unit-in-title-paid.md) except for the split amount. Open at the time, if the control values come from the same misreading: a totals row with an id and a recipient, an amount whose second part fills an omitted
reference, and a unit in another language. Each has an ordinary file with the same structure, which other tests require to pay.

**Test.** `RefusesTextThatMayStateAnotherUnit` and `RefusesASplitAmountThatLengthensItsRow` in `payout_file_test.cpp`. The expected failure is
`MisreadFileIsRefusedDespiteControlValuesFromTheSameReading`.

**Cost.** Some harmless titles, such as `ALL STAFF` (the Albanian lek) or `Staff in sales`, must be deleted.
