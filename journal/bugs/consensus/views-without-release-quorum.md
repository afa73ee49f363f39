# Views without a release quorum lifted the removal guard

**Found by** a model tester of the operator's tools. A faulty leader ordered a signed removal of archives that honest holders refused. Three of eight holders were then
down for 20 s, and three others restarted. The removal was applied, and pruned blocks had two copies among the members.

**Cause.** After f + 1 failed views, holders take validators to be locked on the inherited blocks. Since the [acknowledgements](unreleased-final-blocks.md), every view
also fails while no release quorum runs. The checks of timestamps and of the rules version use the same count.

**Fix.** A failed view counts only if a release quorum is live at its end.

**Not covered.** Holders that send heartbeats but cannot sync still made views fail and count, until [a later fix](../membership/stalled-disk-lifted-removal-guard.md).

**Test.** `ArchiveRemovalTest.RemovalStaysRefusedThroughViewsWithoutAReleaseQuorum`.

[Lock proofs](../membership/missing-votes-lift-removal-guard.md) have since replaced the count of failed views.
