# A stalled disk lifted the removal guard

**Found by** a model tester of the core. One of four holders was down, and a faulty leader ordered the replacement of another, which both honest holders refused. The
leader's syncs then stalled for 20 s, and the honest holders restarted. The change became final, and left every final block on two members.

**Cause.** A failed view counted as evidence of a lock if [a release quorum sent heartbeats](../consensus/views-without-release-quorum.md). A holder that cannot sync sends them,
but acknowledges nothing, so every view failed and counted.

**Fix.** An acknowledgement has a `synced_rank`: the holder has refused or acknowledged that proposal, and has no pending write for an earlier one. A holder whose rank is
below the last verified proposal is not part of that quorum. Refusals count, because the holders themselves may be locked.

**Cost.** One more field in the messages between holders. [Views without validators' votes](missing-votes-lift-removal-guard.md) still count.

**Test.** `RefusedRemovalTest.StalledDiskDoesNotLiftTheGuard`.
`fail_views` paused each leader, whose late proposal now keeps the view from counting. It stops the validators instead, so that its four tests still reach the exemption.

**Found again** by a model tester of retention, on a build without this fix and with no faulty leader. One of four holders froze, and another's removal was ordered. All were
killed, three returned, and one's syncs stalled for 12 s. The removal became final, and the chain halted. In reruns of the tester's script, that happened in 11 of 14 runs of
that build, and in 0 of 28 with the fix. Nor did it happen in six runs with a paused or late holder, or with restarted validators or a restarted prover, instead of the stall.

[Lock proofs](missing-votes-lift-removal-guard.md) have since replaced the count of failed views.
