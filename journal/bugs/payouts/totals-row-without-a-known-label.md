# A totals row was paid although its amount was the sum of its group

**Found by.** A model tester of the payouts. It was a regression of the previous fix for subtotals.

**Symptom.** A row `Totalt`, `GrandTotalUSD` or `合计` was paid, as was a `Subtotal` of the supplier `Total Energies`.

**Cause.** Only a listed whole word made a row a candidate. A row kept only its last label, and a label equal to the previous row's was exempt.

**Fix.** A row needs no label if it sums the rows above it, has another text, and has no recipient of its own. Stems replace the list of compounds, and a
label that changed from the previous row takes priority. `--payment-line N` admits one row without an edit of the file.
Arithmetic alone was rejected: 50, 50 and 100 to three recipients is an ordinary file. So labels remain for the weaker coincidences.

A labelled row is also refused if it sums its recipient's rows directly below it, or its earlier rows with another label, or is a plain `Total` after a row of its recipient.

**Test.** `RefusesALabelledTotalOfItsOwnRecipient`, `test_total_in_an_unknown_language_is_refused`, `test_compound_label_is_refused` and `test_label_in_every_row_hides_no_other_label` fail without the fix.

**Cost.** A `Deposit` that equals the invoices of its recipient directly above it needs `--payment-line`.

**Open.** A total that fits no rule is paid. The tester's survey also showed ordinary titles and columns that need an option, and units and wallet columns
under unknown names that are ignored. Each known issue has an expected failure in `payout_file_test.cpp`.
