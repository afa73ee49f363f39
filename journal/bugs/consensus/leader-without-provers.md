# A leader without a link to any prover halted the chain

Found by a model tester of the core, in 0.3.0.

**Symptom.** Only one follower reached the provers. Single payments became final, but a batch of 2,000 halted the chain, and the view never changed.

**Cause.** Only the leader merges the range proofs of a block, on its own links. A producer without provers accuses no leader, so the one follower stayed below f + 1.

**Fix.** A producer that has had no prover for 2 s, while another offers some, reports that it [cannot lead](replaying-leader.md). If all provers are down, nobody reports that, and no view changes.

**Test.** `LeaderWithoutProversTest`, which timed out without the fix. The tester's script passes.

**Cost.** A lying producer that claims provers while all are down gets the lead. Nothing can be proven then anyway, and it loses the lead as any stalling leader does once they return.
