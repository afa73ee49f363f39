# A flood of jobs kept a leader that omits leases for over a minute

**Found by** a model developer, in the simulator, while [reproducing long stalls](long-stalls.md).

**Symptom.** Seven producers share one prover thread under `reference` with `segment_size = 1`, at 200 transfers a second. One runs `flood-jobs`, and after 10 s the leader runs
`omit-leases`. A transfer took 4.2 s before that leader, and 112.9 s with it. Without the flood, or at 50 transfers a second, it took under 4 s.

**Cause.** The flood overloads the prover, which raised the followers' lease timeout from 0.19 s to 24 s. They wait four of those before they suspect the leader.
Only a finished lease lowers that timeout, and this leader grants none. Meanwhile each follower's own probe of the prover took about 50 ms.

**Fix.** That probe now limits the timeout: to twice the sum of the block's expected time and one probe's time for each transaction, but never below 2 s. So the
rule changes nothing in the first 10 s without a proven block, and slow provers still raise the timeout. The transfer now takes 16.0 s, including the backlog.
The limit grows with the oldest block, so it does not shorten the wait for one of hundreds of transactions.

**Test.** `OverloadedProverTest.JobFloodDoesNotProlongTheViewOfALeaderThatOmitsLeases` failed before.
