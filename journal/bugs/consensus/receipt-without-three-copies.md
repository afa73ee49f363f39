# A receipt for a block with one or two copies

**Found by** a model tester who reproduced the limits that [custody](../../decisions/ordering/custody.md#what-remains) had listed.

**How it showed.** Half of the validators paused with a committing proposal open, and three or four of five holders were erased. When the
validators resumed, the leader gave a receipt, although it reported two live holders.

**Cause.** Copies were counted only when the proposal left. The release grants were older still, and outlived their links.

**Fix.** A grant carries the highest block that its sender knows to be final and has on disk. A holder releases a height only once
three holders, itself included, have confirmed it over links that are still up. A new link voids the confirmation.

The admission window took the wait for these confirmations for a queue, and refused light senders in
`OverloadTest.SaturatedDisksCauseNoCollapse`. It now counts a block as backlog only from its release on.

**What no fix can change.** The validators still certify the block. Once over two-thirds have voted for it, anyone who holds those votes
can form the certificate, and their locks allow no other block at that height. A leader that withheld it would only hide that. The
tester's script also fails on a validator's final height; I judged it by its receipt and look-up instead. None of its three variants gets either.

**Tests.** `ErasedSignerTest.FinalBlockGetsNoReceiptUntilThreeHoldersStoreIt` failed before. Two cases of `CurrentReadTest` waited for a leader
to release a block that only one or two holders knew to be final, which is now ruled out. Each became two: one asserts that, and the other
cuts the links after a release that the reading producer has not seen.

**Cost.** A receipt waits for one more hop between holders. `ReleaseGrant` has a new field, so links between members have protocol version 3.
