# Refusals advised changing paid ids, or an impossible move

**Found by** a model tester of the [refusals of payout files](../../reviews/payout-refusals.md).

**How it showed.** 0.3.0 paid rows with `46.000`, `01/2027`, `2027/01` and `janv-27` in their ids. This version refused the same files, and its messages led to `46000` and `2027-01`. With the results file that edit was refused; without it, each row was paid again.
Four rents of 5 and a `deposit` of 10 to one address were refused in all five orders, with the advice to move the row.

**Cause.** The messages assumed that no run had accepted the refused form, and that some order separates a row from every equal sum. Only the changelog said how to keep the ids.

**Fix.** The messages first say how to keep the id of an earlier run: write `46`, or move text between the column and `--id`. A suspected total with an address may go into a separate file.

**Tests.** `test_refusal_of_a_form_that_version_0_3_0_paid_says_how_to_keep_the_id` and `RowThatEqualsASumAtEveryIndexPassesInASeparateFile` fail without the fix.

**Cost.** None. The same files are refused, and a user who changes a paid id without the results file still pays twice. Accepting such a date if its id is used was not tried.
