# Holders counted offloaded blocks as their own copies

**Found by** a model tester of restores.

**Symptom.** With one store left, five holders counted five copies, and `diagnose` was `healthy`. With no store left, the only holder that had the blocks could be removed.

**Cause.** A heartbeat claimed every offloaded height, whatever the stores had. The custody sample counted each answer as a copy.

**Fix.** The heartbeat also says up to which height its claim rests on stores, and in how many failure domains those have passed their last check. `list_independent_copies`
is the one count for `diagnose`, removals and fetching back. Once stores are lost, holders fetch back what has under three copies. See [the decision](../../decisions/storage/verified-object-stores.md).

**Tests.** `CopyMapTest`, `OffloadingTest.OffloadedHeightFallsOnlyOnceTheSegmentIsBack`, `ObjectCopyTest`. No test waits for the 30 minutes after which an outage is a loss.

**Cost.** During an outage of a store, `diagnose` reports `copies_low`, and removals of holders wait. A store with one irreparable object counts as no copy of any block.
