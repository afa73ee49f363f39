# `--skip-paid` was refused with the advice to add `--skip-paid`

**Found by.** A model tester of the operator's tools.

**Symptom.** Two unpaid rows had the reference `salary`, and a transfer had paid one. The other was refused as its repeat.

**Cause.** The search for similar payments included the skipped transfer, and a reference suffices if one unpaid row has it.

**Fix.** A row is refused only if it also matches without the skipped payments. Only removing them would have made the reference of a second
transfer unique, and caused another false refusal. The error no longer advises the option if the command has it.

**Test.** `test_skipped_transfer_matches_no_other_row_by_its_reference` and `test_skipped_transfer_shows_that_its_reference_is_shared`.
