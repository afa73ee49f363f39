# Subtotals with a recipient were paid, and `TotalEnergies` was refused

**Found by.** A model tester of the payment commands. Its scripts were lost, so the cases are reconstructed from its summary.

**Symptom.** `Subtotal Acme` after Acme's only row, `Zwischensumme`, and `Total Acme` at the end of an unsorted file were paid. The payee
`TotalEnergies` was refused if its amount was the sum of the rows above.

**Cause.** A label was any field with the letters "total". The check ignored recipients, and summed only adjacent rows without those letters.

**Fix.** A label is a whole word, of several languages. Its row is also refused if it sums the recipient's earlier rows, or a single row of
the same recipient. A plain `Subtotal` is refused with any amount. A label that the previous payment has too marks nothing.

**Test.** `PayoutFile.RefusesASubtotalWithItsGroupsRecipient` and `RefusesASubtotalThatIsNotTheSumOfItsNeighbours` fail without the fix.

**Cost.** 16 more bytes for each row, and a map of the recipients in a file with labels. `Total Energies`, in two words, is still refused if its
amount is the sum of two or more rows directly above. A subtotal without a label equals a payment, and is paid.
