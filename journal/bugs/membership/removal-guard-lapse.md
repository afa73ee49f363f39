# The guard against removing the last copies lapsed

**Found by** a model tester who reproduced the limit that [custody](../../decisions/ordering/custody.md#removals) had listed.

**How it showed.** While the prover was paused, a faulty leader ordered a refused removal of two archives twice. It became final, and
old blocks had two copies among the members.

**Cause.** A holder gave way after refusals in f + 2 views at one final height, so that a disagreement could not halt the chain. The
same mistake, seen by reading: after f + 1 failed views, inherited blocks skipped the guard altogether.

**Fix.** A refusal never lapses, and only a custody certificate or the view's base exempts a block. A disagreement now ends the other way:
in its (f + 3)th view, every leader drops the change for 30 s, even if it finds it safe. A leader keeps such a change only where validators
appear to be locked on it, and holders then attest it once they find it safe.

**Tests.** `ArchiveRemovalTest.RemovalStaysRefusedThroughManyViewsWithoutFinality` failed before.
`ArchiveRemovalTest.DisagreementAboutCopiesDoesNotHaltTheChain` passes unchanged, because enough holders accept in turn.
`ArchiveRemovalTest.ChangeThatArchivesRefuseIsSuspended` has a disagreement that lasts. The exemption of inherited blocks has no directed test.

**Cost.** A holder that hides its copies can delay a removal, and stall three views every 30 s while a client resubmits it. If a power loss
takes the custody certificate of a locked removal, and a needed holder stays down, the chain waits for it or for `allows_copy_loss`.
