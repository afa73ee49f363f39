# A lying leader could choose the rules of 0.1.0 after failed views

**Found by** a model reviewer, who suspected it. It repeats in the simulator.

**Cause.** A possibly locked block with earlier rules needed evidence only at a holder that had finalized a block with the current
rules since its start.

**Fix.** Such a block always needs an earlier acceptance, a copy on the disk at the start, or f + 1 attestations. A model tester of the
core saw that f counted vacant slots; it now counts holders.

**Test.** `RulesVersionTest.FailedViewsAdmitNoNewBlockOfVersion1`.

**Cost.** During an upgrade from 0.1.0, a block on which validators are locked needs f + 1 holders that still have it.

[Lock proofs](../membership/missing-votes-lift-removal-guard.md) have since replaced the count of failed views.
