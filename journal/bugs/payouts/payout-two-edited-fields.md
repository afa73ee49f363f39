# An unnamed file with two edited fields in every row is paid again

**Found by.** A model reader of the manual, which listed it as a limit. A cluster test reproduced it on version 0.2.0.

**Symptom.** After `1,1.00,INV-1`, the unnamed file `1,1.01,INV-1b` was paid in full. With a reference such as `INV-10` it still is, so this bug is partly open.

**Cause.** The corrected invoice and the supplier's next invoice give the same file, the same command and the same ledger. The
first must be refused and the second paid, and no function of that input does both.

**Fix.** A new payout's reference with a revision marker, such as `INV-1b` or `INV-1 corrected`, is also compared without it, which refuses
the original case. For other edits no fix exists. Refusing every known recipient would refuse ordinary new invoices, and still pay a row whose recipient and
reference were edited. With `--amend` or the payout's name the input differs, and the edit is refused.

Two narrower rules were considered. Refusing a file with the same recipients in the same order as an earlier one refuses the next month's invoices
of those suppliers, and misses an edit that also adds a row. Remembering the file's path fails on another machine, and refuses every export that
reuses its name.

**Test.** `test_file_with_edited_amounts_and_revised_references_is_refused` fails without the fix.
`test_unnamed_file_with_two_edited_fields_in_every_row_is_refused` is an expected failure, with the references that the former test pays as new invoices.

**Cost.** One more scan of the payment history for a file with such references. An instalment `INV-1b` after `INV-1` needs `--allow-repeats`.
