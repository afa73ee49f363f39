# A supplier's name hid a totals row, or was taken for one

**Found by.** A model tester of the payouts.

**Symptom.** Totals of `Total Produce`, `Summa Health` and a name of over 40 bytes were paid. The second row of a supplier `Total` was refused.

**Cause.** Rows were compared by one truncated label, or by their whole text, and a labelled row ended the group below a heading.

**Fix.** Rows are compared by a digest of all their labels. A heading is also compared with its recipient's rows that have another label.

**Test.** `RefusesATotalWhoseRowsHaveALabelToo` and `AcceptsRowsOfARecipientWhoseNameIsALabel` fail without the fix.

**Open.** `Total Rewards` above an equal row of its recipient is refused, since `Total Acme` above one invoice has the same form.
