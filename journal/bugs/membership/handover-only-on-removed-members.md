# The chain halted if only removed members had the hand-over

Found by a model tester of the core protocol, in 0.2.0.

**Symptom.** A change removed the leader and three of seven validators. All other nodes were killed before they got the certificate of the
epoch's last block. They stayed in the old epoch, without a quorum, for good.

**Cause.** A removed node keeps only a bootstrap link, on which it never sent hand-overs.

**Fix.** It now does; see [the restore that forked](../consensus/restore-across-handover-fork.md), which also has the cost.

**Test.** `HandoverDeliveryTest.RemovedMembersDeliverTheHandoverThatOnlyTheyHave`.
