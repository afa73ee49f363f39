# The outputs of `bench` replaced a payout's results

**Found by** a model developer who protected the results file from other commands.

**How it showed.** `bench --report results.csv` replaced the file that the payout's next run needs.

**Cause.** The check was in a function that only the wallet commands call.

**Fix.** It is now part of `check_result_file`, which every result passes before it is written. Only a payout's own `--results` is exempt. There is no cost.

**Test.** A case of `test_no_other_output_replaces_the_results_of_a_payout`.
