# Followers blamed the leader for their own lag

**Found by** a model that read the code after [another stall of custody](account-certification-stalls-custody.md). A simulation reproduced it: two of four holders needed 3 s for the ids of a block, and the view changed four times in 12 s.

**Cause.** A holder stores no block that is over 32 above its execution. If custody needed such a holder, every follower counted the wait against the leader, and no other leader could help.

**Fix.** A holder's status has its executed height. The custody timeouts run only while the live holders that can store the next block satisfy the custody policy.
The test is against the certified height, so a leader cannot suspend the timeout by ordering blocks that get no custody. Nor can lying holders, unless custody needs them, and then they can stall it anyway.

I first wanted to use the durable height, which needs no new field. But a holder at the end of its window has every certified block, like one that does not lag.

**Test.** `LaggingFollowersTest.DoNotBlameTheLeaderForMissingCustody` failed without the fix.

**Cost.** A status has 8 bytes more.
