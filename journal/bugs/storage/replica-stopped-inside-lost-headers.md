# A replica that stopped inside a range of lost headers never caught up

Found by a model tester of the [skip past a lost header](replica-stops-at-lost-header.md).

**Symptom.** A replica stopped at height H, and every holder then lost the headers H and H + 1. After its start, the replica stayed at H and served nothing for the 50 s of the test,
with no warning in its log (2 of 2 runs, real processes). In the same runs, a replica for which only H + 1 was lost served, and so did an empty one.

**Cause.** `HeaderFollower::find_skip_height` needs the holders to confirm the last stored header. They cannot name the hash of a header that they have lost, and do not fetch it from the replica.

**Fix.** Without that check, a replica could join the headers of a lost chain to the holders' chain. So if a read quorum is live, has not pruned that height, and names no hash for it for 10 s,
the replica abandons its directory and syncs again. It reports no conflict.

**Test.** `ReplicaCatchesUpIfNoHolderHasItsLastHeader`.

**Cost.** A full sync, and the space of the old directory until an operator removes it.
