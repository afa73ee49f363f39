# A reference that was copied from a results file was paid twice

**Found by** a model tester of the clients. A failed row with the reference `0012345` was copied from `--results`, and paid to another wallet.
`--retry-failed` of the first file then paid the invoice again.

**Cause.** Exports put an apostrophe before a field that a spreadsheet would change. The second payout signed `'0012345`, which the repeat check took for another reference.

**Fix.** A payout refuses a reference with an apostrophe that the exporter itself would add. Removing it silently would change the rows of a file that
an earlier version has paid, so the error also names the hexadecimal form of the signed bytes.

**Test.** `PayoutFile.RefusesAReferenceWithTheApostropheOfAnExport`.
