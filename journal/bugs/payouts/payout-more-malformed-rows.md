# A row's trailing delimiter and two amount terminators hide malformed rows

**Found by.** A model tester of the payouts.

**Symptom.** `8;20;1002;` under `id;recipient;amount;reference` paid 1,002.00 to wallet 20. The unquoted `1,250.– Fr.` and `1,250 /- only` paid 1.00.

**Cause.** The CSV reader discounts a trailing delimiter only if the header has one. `is_amount_terminator()` allows text only after `/-`, `/=` or `.-` directly after the digits.

**Fix.** [Evidence from the whole file](csv-second-readings.md) now decides, and any terminator may precede text.

**Test.** These fail without the fix: `RefusesAShortRowIfOnlyTheRowsEndInADelimiter`, `RefusesASplitAmountWithTextAfterAnyTerminator`.
