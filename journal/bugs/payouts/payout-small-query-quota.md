# A small query quota stopped a payout of one row

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** The payout took 40 s at 5 queries a second, and failed with `quota_exceeded` at 1.

**Cause.** The search for cosigned legs requested full pages, which cost 101 units even if they are empty, at up to four
producers.

**Fix.** A scan begins with pages of 99 entries, which cost one unit, and then requests up to ten times the entries that it
received.
In one run each, the payout then took 0.7 s at 5 queries a second, and 7.8 s at 1.

**Test.** `CosignedLegs.ReadsOnlyTheRequestedHeightsAndBeginsWithASmallPage`.

**Cost.** A long scan takes up to two more queries.
