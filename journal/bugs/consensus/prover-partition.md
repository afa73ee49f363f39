# A prover that only one follower reached got no work

**Found** by a model tester of the validators. The only prover lost its links to its home producer, the leader and one more of four
producers. No block was final for 68 s, until the cut ended.

**Cause.** A producer advertises only the threads of the provers that it owns, and a live home producer kept a prover that it could not
reach. The leader then had no lessee.

**Fix.** Ownership passes over the producers whose status lists the prover as absent.

**Test.** `ProverPartitionTest.ProverThatOneFollowerReachesGetsWork`.

**Cost.** When a prover connects, several producers may count its threads until their next statuses, 100 ms later.
