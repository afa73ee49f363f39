# Of two concurrent `--skip-paid` runs, one reported paid rows as unpaid

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** Each row was paid once, but the slower run exited with 1 and wrote `cancelled` rows to the results file.

**Cause.** Every `--skip-paid` run replaced the open batch, and a run whose nonces were cancelled ended without reading the log
again.

**Fix.** The skipped payments are [in the log](payout-skipped-rows-forgotten.md), so a second run continues the batch unless it
has more to skip. After a cancellation, a run reads the log again.

**Test.** `test_concurrent_runs_with_skip_paid_both_succeed`.

**Cost.** None.
