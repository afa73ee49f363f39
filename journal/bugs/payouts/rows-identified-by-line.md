# One edited transfer of a pain.001 on one line made all count as edited

**Found by** a model tester of payout files.

**How it showed.** `--correct-failed` also paid an unchanged, rejected transfer, and the pain.002 rejected a paid one.

**Cause.** The plan kept edited rows and look-up errors in maps by line number, which the transfers of one XML line share.

**Fix.** Edited rows are kept by payment id, and errors in a list. No other map of the module has a line as its key.

**Test.** `test_edit_of_one_transfer_affects_no_other_on_its_line` in `test_payout_results.py`.

**Cost.** None.
