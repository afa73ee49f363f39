# A continued payout did not check the funds, and a sorted, paid file was not recognized

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** With 500,000 for 800,000, a continued payout paid one row and failed the other. A complete named file failed with
`payout_changed` once sorted, and the message recommended a new name.

**Cause.** Only a new batch checked the funds. A named file was compared by its digest before its rows were matched.

**Fix.** A continuation checks the sum of its open rows. A file that has exactly the payout's payments is reported as paid.

**Test.** `test_continued_payout_checks_the_funds` and `test_paid_named_file_is_recognized_in_another_order`.

**Cost.** An underfunded batch stays open, and blocks other files, until it is funded or cancelled.
