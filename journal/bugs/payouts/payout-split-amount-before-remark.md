# Further text hid a split amount with decimals or a unit

**Found by** a model tester of the command fixes.

**Symptom.** `1,250.00 INV-5`, `1,250.00 + 19% VAT` and `$1,250.00 (2 invoices)` paid 1.00, and `12,50 USD per hour` paid 12.00.

**Cause.** A digit in the text disabled the rules for decimals, terminators and words, and a unit had to be the whole text.

**Fix.** The start of the text decides, whatever follows it.

**Test.** `FurtherTextDoesNotHideASplitAmount` fails without the fix. `AcceptsADateAddressOrIdentifierAfterAnIntegerAmount` covers ordinary notes.

**Cost.** `800,10 Sterling Road` has the form of `12,50 Euro Miete`, so its amount needs decimals. `AcceptsAnOrdinaryRowThatResemblesAMalformedOne` has the expected failure.
