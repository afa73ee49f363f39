# A row whose date became a serial number was paid again

**Found by** a model developer of the checks for rewritten ids.

**How it showed.** Without its results file, `salary-2027-01-31/1042` was paid again as `salary-46418/1042`.

**Cause.** 46418 is a valid field, so no check of the file can refuse it. The earlier conclusion, that the ledger's hashes of ids allow no check, was wrong: the former id can be computed.

**Fix.** For an unused id from a template with a number from 42005 to 54788, the plan also looks up the id with that date, or month. If it is used and is no row of the file, the row fails with `id_invalid`.

**Test.** `test_date_that_became_a_serial_number_is_not_paid_again`, an expected failure before, and `test_number_in_the_range_of_serial_numbers_is_paid`.

**Cost.** One more look-up, rarely two, for each such number of an unpaid row. The reverse edit, and formatted numbers, were [added later](reformatted-id-paid-again.md). Any other edit of an id still needs the results file.
