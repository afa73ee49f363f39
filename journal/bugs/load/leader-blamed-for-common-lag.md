# Followers replaced a leader for long commits, or for their own lag

**Found by** a model tester of large runs, who saw 13 view changes after a power loss, and read the timeouts.

**How it showed.** In simulation, the first blocks of a backlog took long to commit everywhere, and seven followers requested a view with "it does not propose proven blocks".
Two slow followers of four ended three views in 3 s with "it does not order a lane".

**Cause.** That timeout was 170 ms from the follower's own commit, however long a commit took. And a follower counted a batch as passed over while it was executing the blocks before the one with that batch.
The large blocks came from a [window](../../decisions/ordering/admission-shared-backlog.md) that only the provers' nominal rate limited.

**Fix.** The timeout is at least twice the longest time that the follower has taken for one block in the last one to two seconds. That is a service time, so a queue does not lengthen it,
and it needs no report. A batch that an unexecuted block of the chain lists is not passed over.

**Tests.** `BacklogTest`, `AdmissionCreditsTest.BurstIsBoundedByFourBlocksIfTheProversAreNotTheLimit`, `LaggingFollowersTest`.

**Cost.** None while a commit takes under 60 ms. Beyond that, a leader that omits proposals is replaced later, by twice the excess.
