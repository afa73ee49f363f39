# A short row of genesis balances took another column's number

**Found by** a model that read the code. A unit test and `cluster create --balances` then reproduced it.

**Symptom.** Below `wallet;balance;year`, the row `2;2027` gave wallet 2 the balance 2,027.

**Cause.** Only payout files checked a short row for a second reading.

**Fix.** Balances, accounts and traces use [the same check](csv-second-readings.md). A short row is refused if an unlisted later column has an integer in any row,
or if the omission of an earlier one also yields a balance.

**Test.** `RefusesAShortRowWhoseAmountMayBeOfAnUnlistedColumn` fails without the fix.
