# The next period's file finished an interrupted payout

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** Week 2 had the rows of the interrupted week 1 and another `period`. Both files were reported as paid, and one week
was sent.

**Cause.** `adopt_identity` took over an open batch by its row sequence alone.

**Fix.** It is deleted, and week 2 fails with `payout_unfinished`. An exception for version 0.1.0, whose keys omit the extra
columns, was rejected: its entries for week 1 and week 2 have identical bytes. `--payout-nonce` continues such a payout.

**Test.** `test_next_period_does_not_finish_an_interrupted_one` and `test_payout_upgrade.py`.

**Cost.** An interrupted payout needs its name, or `--payout-nonce`.
