# A transfer that an amendment of 0.2.0 had added to January counted for February too

**Found by.** A model tester of the fixes.

**Symptom.** Version 0.2.0 paid January. A new employee was paid by `transfer`, and added with `--amend --skip-paid`. After the upgrade,
February's `--skip-paid` succeeded without paying that employee.

**Cause.** That amendment appended no entry, and [the earlier fix](payout-old-skip-counted-twice.md) covered only batches with skips or unpaid rows.

**Fix.** No record excludes such an amendment. So if another payout has an old entry, `--skip-paid` refuses every transfer before the wallet's
first entry after the upgrade. An unamended file still keeps the transfers before its own batch with skips.

**Test.** `test_transfer_that_an_amendment_of_version_020_added_counts_for_no_other_payout`. The earlier fix's two tests expected a second transfer
before that first entry to count. An amendment could have counted it too, so they now expect its refusal, with the same balances.

**Cost.** A transfer between the upgrade and that first entry is refused too, and its row must be removed.
