# A row first paid with `1,042` in its id was paid again as `1042`

**Found by** a model developer, who [left it open](reformatted-id-paid-again.md) because numbers such as `123.456` are ordinary. That does not apply to commas and apostrophes, as a model tester of the [checks of payout files](../../reviews/payout-file-checks.md) noted.

**How it showed.** Without results files, `1,042`, `1'042`, `1,042.00` and `1042` paid four times.

**Cause.** The id kept a cell's format, and no look-up can list all formats.

**Fix.** A file without a used id is refused if a field of `--id` is an integer grouped by commas or apostrophes. A partly paid file keeps them, since removing them would change the ids of paid rows.

**Tests.** `test_number_that_lost_its_commas_or_apostrophes_is_not_paid_again` fails without the fix. `test_partly_paid_file_keeps_its_grouped_numbers` covers the exception.

**Cost.** Such a column must be saved without separators. Groups with points or spaces, and ids that are already used, remain exposed.
