# The simulator's checker blamed a twin for headers that its original had skipped

**Found by** a model developer's run of fresh seeds: 61001007 failed with "cannot read a final header".

**Cause.** A lagging producer may skip headers, and the checker records that for each host. A twin starts on a copy of its original's disk,
but had no such record. The checker was wrong.

**Fix.** A twin inherits the heights that its original could skip at the time of the copy, and no others. The seed then passes with the same schedule.
