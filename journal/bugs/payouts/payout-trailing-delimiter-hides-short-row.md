# A trailing delimiter hid a short row

**Found by.** A model tester of the payouts.

**Symptom.** Under `id;recipient;amount;reference;`, the row `8;20;1002;` paid 1,002.00 to wallet 20.

**Cause.** The empty field after the trailing delimiter counted as a named one.

**Fix.** A row that is shorter than the header loses the header's trailing delimiters before the check.

**Test.** `ATrailingDelimiterDoesNotHideAShortRow` fails without the fix.

**Later.** A short row after a numeric date was refused, until the check [required an existing wallet](csv-second-readings.md).
