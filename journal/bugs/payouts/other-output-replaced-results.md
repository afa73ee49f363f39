# Another command replaced the results of a payout

**Found by** a model tester of the [fixes to payout files](../../reviews/payout-files-and-clients.md).

**How it showed.** `wallet open-file --results`, `wallet statement --csv` and `transfer --receipt` replaced a payout's results file, which is the evidence of its failed and cancelled rows.

**Cause.** An output was compared only with the command's inputs, keys, tokens and a genesis.

**Fix.** `check_output_file` fails with `file_exists`, before anything is sent, if the file has the header that a payout requires of its results. Only `payout --results` is exempt. The outputs of `bench` are not checked.

**Test.** `test_no_other_output_replaces_the_results_of_a_payout` in `test_corporate_files.py`.
