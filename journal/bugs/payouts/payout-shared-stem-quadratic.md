# Rows that shared a stem with payments took quadratic time

**Found by** a model tester of the payout fixes.

**Symptom.** A dry run of 100,000 rows of `Cashback R2`, after as many of `Cashback R1` to other recipients, took 59 s of CPU.

**Cause.** `RowTable` keyed its lists by the [stem](payout-reference-stems.md), so each payment traversed every row without matching it.

**Fix.** The lists are keyed by the whole reference. Only the filter of cached fingerprints uses stems.

**Test.** `RowTable.ASharedStemTakesLinearTime` fails without the fix.

**Cost.** The cache has only stems, so the receipts of those payments are still fetched.
