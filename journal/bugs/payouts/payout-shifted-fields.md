# `1,250/=` paid 1, and a short row paid its reference

**Found by.** A model tester of the clients.

**Symptom.** The unquoted `7,1,250/=` paid 1.00. Below `id;recipient;amount;reference`, the row `8;20;1002` paid 1,002.00 to wallet 20.

**Cause.** A split was recognized by a list of suffixes. A short row was always padded at its end.

**Fix.** Any sequence of an amount's terminating punctuation is a suffix. So is one word after a group of three digits, unless another row shows that the column has such values. A short row is refused if another position of the missing fields also yields a valid payment.

**Test.** `RefusesASplitAmountWithAnyTerminator`, `RefusesAThousandsGroupBeforeAWordUnlessTheColumnHasSuchValues` and `RefusesAShortRowOnlyIfItHasASecondReading` fail without the fix.

**Cost.** A lone note such as `250 chairs` after an integer amount below 1,000 needs `--integer-amounts`, and an ambiguous short row needs its trailing delimiters. Neither changes the payout's identity.

**Open.** `1,250 per month` has the form of `500,100 Main Street`. A row that omits its amount before a numeric reference equals one that omits its reference.
