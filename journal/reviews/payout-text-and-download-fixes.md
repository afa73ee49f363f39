# A test of the fixes for titles, totals, lost blocks and lost heads

By a model tester who wrote none of the change.

**Tried.** 59 CSV and xlsx files as dry runs, with version 0.3.0 and with the change; 9 rewritten dates, paid twice without results; about 25 downloads from MinIO with deleted or flipped blocks, runs and heads.
The three fixes of the clients (token's end, registrar's token, suspension as a role) were read, and two were rerun through their cluster tests.

**Found and fixed.** [Advice for a damaged head](../bugs/backup/advice-for-damaged-head-omitted-blocks.md), [numeric units](../bugs/payouts/numeric-unit-ignored.md),
[subtotals](../bugs/payouts/subtotal-with-plain-recipient-paid.md), [refused formulas](../bugs/payouts/numeric-footer-formula-refused.md), and CI's [interrupted first head](../bugs/backup/interrupted-first-head-failed-download.md).

**Found and open.** Without its results file, a row whose date became `46,418`, `46418,00` or a serial number of the 1904 system is paid again. The first is an expected failure.

**Held.** No download with a missing block was `complete`. Each other newly refused file names its way on. Ordinary text such as `Grand Total`, `Payroll Jan 2027` or the column `Value` needs `--ignore-text`, as does each named subtotal line.

**Altered tests.**

- `payout_file_test.cpp` and `test_workbook_writers.py`: every refused case is still refused. Cases that were accepted moved behind the option, and five were dropped, as the stricter rule requires.
- `FailureAtAnyWriteLeavesADownloadablePrefix`, `BlocksAfterALostOneAreShipped` and the former expected failures are stricter.
- `test_object_damage.py` now restores each of its seven downloads, which adds about 60 s to that test on three shared cores. Seeds 1, 7717 and 48103 passed.
