# Certifying a new account stalled custody while holders lagged

**Found by** `LaggingFollowersTest`, once a change of timing put an account's opening into its period of lag.

**How it showed.** Two of four holders were 26 blocks behind in execution. One account was opened, custody stopped, and all three followers requested a view with "its blocks get no custody certificate". Two more views ended, because the lagging holders led them.

**Cause.** A holder stores a block that raises `certified_account_count` only once it has [executed the opening](../../decisions/ledger/finality-bounds.md). The leader raised the count as soon as its own state was final, so custody waited for the whole lag.

**Fix.** The leader raises the count only as far as enough holders for a custody certificate can check it. A holder counts if it reports the opening's height as finalized, or the height that the leader had 300 ms earlier. Followers derive the leader's duty from the same function.

**What failed.** Silencing the lagging followers' accusation left the stall, and the leader then ended its own view. `is_draining` does not show this lag.

**Test.** `LaggingFollowersTest.DoNotBlameTheLeaderForALane`, unchanged.

**Cost.** While custody needs lagging holders, a new account's first credit waits for them. Nothing else does. No format changes.
