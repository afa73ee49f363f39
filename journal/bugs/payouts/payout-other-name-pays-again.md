# Another spelling of a name paid the file again

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** After `--name März-2027`, the name `MÄRZ-2027` paid every row again with exit code 0. So did other separators,
another Unicode normalization form, a doubled digit and any name two edits away.

**Cause.** A new name declared all rows due. A list of single edits, with exemptions for sequences, guessed which new names were
mistakes.

**Fix.** The guesses are deleted. A new name whose rows may repeat another payout fails with `payout_repeated` unless `--after`
names that payout or a later one. A repeated command keeps its `--after`, so under any name it finds its own payments. The
rules of 0.2.0 that a new name pays every row, and needs no history, were the bug itself, and are not restored.

Another Unicode spelling was at first refused too, instead of being reported as paid. Folding the recorded key was rejected, because version
0.2.0 would then miss the payout and pay it again. The command instead hashes the other spellings of an unknown name: each word in lower, upper
and title case by ICU, both normalization forms, and 14 further separators. It takes the payout if exactly one matches. A spelling beyond those,
such as a recorded name with two unusual separators, is still refused.

The predecessor need not resemble the file, or a series with varying recipients would fail at random. A repetition in which both
names were advanced has the same bytes as the next period's command, and pays.

**Test.** `test_no_other_name_pays_a_file_again`, `PayoutNameTest` and `test_recurring_payroll_needs_only_its_name_and_predecessor`.

**Cost.** Recurring payrolls must add `--after`. A new name now waits for the wallet's pending transactions and reads its history.
