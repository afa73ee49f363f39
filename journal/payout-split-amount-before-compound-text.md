# Open: some split amounts are still paid in part

**Found by** a model tester of the lock proofs, on real processes, in two of two runs.

**Symptom.** The unquoted `12,50 EUR-Miete` and `12,50€2027` paid 12.00, and `1,250 - 2 invoices` and `1,250 #1002` paid 1.00. `12,50 EUR 2027` and `1,250 - rent` are refused.

**Cause.** The [check for a split amount](payout-split-amount-before-remark.md) takes the second field of these forms for an ordinary note.

**Not fixed.** No fix was attempted.

**Test.** None yet.
