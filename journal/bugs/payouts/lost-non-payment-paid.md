# After a restore, a repeated payout paid rows that its results listed as cancelled or failed

**Found by** a model tester who followed up leads.

**How it showed.** Both recipients had been paid under new keys, and got their salary twice.

**Cause.** The run required the column `outcome` and never read it, so each unused id was due.

**Fix.** A recorded cancellation that the ledger lacks stops the run with `outcome_lost`, under every option. A recorded failure needs the option that it
needed before the restore: `--retry-failed` if the row equals the recorded payment, and otherwise `--correct-failed`. A run that fails with `chain_mismatch`
keeps these outcomes in the file; it used to replace all by `unknown`.

The opposite case was wrong too. If the file records a later attempt than the ledger, as `applied` or `unknown`, a run without an option reported the older
failure, although the retry was lost or still in flight. It now sends that attempt.

**Test.** `CancellationThatTheLedgerLacksStopsEveryRun` and its two neighbours in `payout_plan_test.cpp`, and
`test_lost_cancellation_stops_the_repetition_until_it_is_repeated` in `test_payout_restore.py`.

**Cost.** After a restore, one such row stops the whole file until the payer decides on it.
