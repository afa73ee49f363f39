# A paused run replaced later results, and its pain.002 rejected a paid transfer

**Found by** a model tester of payout files.

**How it showed.** Run A saw a failed row and was paused. Run B retried and paid it. A then wrote `RJCT`.

**Cause.** The last write used the outcomes of the first look-up, without a lock.

**Fix.** A run writes under a lock, and not over results that are later than its own; see the [decision](../../decisions/clients/results-as-evidence.md).

**Test.** `test_paused_run_keeps_the_results_of_a_later_retry` and `test_run_pays_nothing_while_its_results_are_locked` in `test_payout_results.py`.

**Cost.** Runs with one results file read and look up in turn. A run that is paused in that phase makes the others fail with `timeout`.
