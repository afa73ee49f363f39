# A row whose date or number was reformatted was paid again

**Found by** a model tester of the [look-up of serial numbers](serial-date-paid-again.md).

**How it showed.** Without its results file, `salary-2027-01-31/1042` was paid again with the period `46,418`, `46418,00`, or `44956` of the 1904 system. So was a serial number that became a date, and the employee `1042` as `1,042`.

**Cause.** The look-up knew one rewriting, of five adjacent digits in one date system.

**Fix.** `list_earlier_keys` splits an unpaid row's id into its fields, and lists each field's other forms: the dates and months of a number in any format, the serial numbers of a date, and the plain digits of a formatted integer.
The row fails with `id_invalid` if any combination is used and is no row of the file. No id changes. A field such as `46.000`, which lost its `.000` as a fraction, is refused as ambiguous.

**Tests.** Three tests in `test_payout_rewritten_ids.py` paid 9, 6 and 4 rows without the fix, instead of 1, 3 and 1. `RewrittenKeyTest` covers the list.

**Cost.** A date in a column of `--id` triples the look-ups of unpaid rows. In three alternating dry runs of a million such rows, on three cores shared with the cluster, the time rose from 4.6-5.1 s to 11.5-11.7 s, and memory from about 205 to 350 MB.
A date in the template's own text costs nothing. An id with over 1,000 combinations, which takes five numeric or seven dated fields, is refused.

**What remains.** Two edits, in `test_number_that_lost_its_separators_or_became_a_month_is_not_paid_again`. Neither is impossible to fix, and both fixes were rejected without being built:

| First paid as | Then | Fix | Why not |
|---|---|---|---|
| `1.042` or `46 418`; with commas [only in a partly paid file](grouped-id-paid-again.md) | `1042`, or a date | Look up every format, or refuse formatted numbers in CSV | The formats are unbounded, and invoice and tax numbers such as `123.456` are ordinary |
| `46418`, which is not the first of its month | `2027-01` | Look up every day | 62 look-ups for each row of the most common payroll |
