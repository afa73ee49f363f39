# Another spelling of a name paid the file again

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** After `--name März-2027`, the name `MÄRZ-2027` paid every row again with exit code 0. So did other separators,
another Unicode normalization form, a doubled digit and any name two edits away.

**Cause.** A new name declared all rows due. A list of single edits, with exemptions for sequences, guessed which new names were
mistakes.

**Fix.** The guesses are deleted. A new name whose rows may repeat another payout fails with `payout_repeated` unless `--after`
names that payout or a later one. A repeated command keeps its `--after`, so under any name it finds its own payments. Unicode
folding was not built: it changes the recorded keys, and leaves every other wrong name. Those spellings are therefore refused, and
not reported as `is_already_paid`; `test_name_with_another_case_of_a_non_ascii_letter_is_already_paid` is an expected failure. The
rules of 0.2.0 that a new name pays every row, and needs no history, were the bug itself, and are not restored.

The predecessor need not resemble the file, or a series with varying recipients would fail at random. A repetition in which both
names were advanced has the same bytes as the next period's command, and pays.

**Test.** `test_no_other_name_pays_a_file_again` and `test_recurring_payroll_needs_only_its_name_and_predecessor`.

**Cost.** Recurring payrolls must add `--after`. A new name now waits for the wallet's pending transactions and reads its history.
