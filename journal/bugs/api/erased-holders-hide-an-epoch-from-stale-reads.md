# Two erased holders hid the only survivor from stale reads

**Found by** a model tester of recorded histories, which had been asked to break [the client's rule for hand-overs](client-takes-lost-handover.md). No release has the bug.

**Symptom.** After a membership change, one of five holders survived, and two others started with empty disks. `wallet balance --allow-stale` failed after 10 s with `not_ready`,
although a stale read needs one node. It worked without the erased holders, and with the command from before that rule.

**Cause.** The erased holders were connected and had not sent the hand-over, so the client waited for them. The rule assumes that an honest holder soon has every true hand-over, which a halt prevents.

**Fix.** A client that allows stale reads does not wait for a holder that reports a finalized height below the hand-over. It already takes a lower height for lag. Other clients are unchanged, since no current read succeeds in that state.

**Tests.** `test_erased_holders_do_not_hide_the_epoch_of_the_only_survivor` failed without the fix. A first version with four holders passed, because two erased holders and a survivor are then a release quorum, and take its hand-over.
`test_client_leaves_the_hand_over_of_a_lost_chain` now also makes a stale read.

**Cost.** Until the current chain reaches the height of a lost hand-over, a stale read can follow the one holder that has it. Such reads may show lost blocks anyway.
