# A row's trailing delimiter and two amount terminators hide malformed rows

**Found by.** A model tester of the payouts.

**Symptom.** `8;20;1002;` under `id;recipient;amount;reference` paid 1,002.00 to wallet 20. The unquoted `1,250.– Fr.` and `1,250 /- only` paid 1.00.

**Cause.** The CSV reader discounts a trailing delimiter only if the header has one. `is_amount_terminator()` allows text only after `/-`, `/=` or `.-` directly after the digits.

**Open.** No fix was attempted.

**Test.** Expected to fail: `RefusesAShortRowIfOnlyTheRowsEndInADelimiter`, `RefusesASplitAmountWithTextAfterAnyTerminator`.
