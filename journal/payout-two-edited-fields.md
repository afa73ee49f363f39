# An unnamed file with two edited fields in every row is paid again

**Found by.** A model reader of the manual, which listed it as a limit. A cluster test reproduced it on version 0.2.0.

**Symptom.** After `1,1.00,INV-1`, the unnamed file `1,1.01,INV-1b` is paid in full. This bug is open.

**Cause.** The corrected invoice and the supplier's next invoice give the same file, the same command and the same ledger. The
first must be refused and the second paid, and no function of that input does both.

**Fix.** None exists. Refusing every known recipient would refuse ordinary new invoices, and still pay a row whose recipient and
reference were edited. With `--amend` or the payout's name the input differs, and the edit is refused.

Two narrower rules were considered. Refusing a file with the same recipients in the same order as an earlier one refuses the next month's invoices
of those suppliers, and misses an edit that also adds a row. Remembering the file's path fails on another machine, and refuses every export that
reuses its name.

**Test.** `test_unnamed_file_with_two_edited_fields_in_every_row_is_refused`, an expected failure.

**Cost.** None.
