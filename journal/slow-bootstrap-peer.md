# A slow bootstrap peer delays a new holder (open)

**Found by** a model tester who reviewed changed tests: `StaleEpochTest` had begun to restart the new holder until it was admitted.

**Cause.** A node that awaits admission asks one random producer for the hand-over, for up to 10 s. If that producer is slow, and the leader
needs the new holder for a quorum, the leader is not ready meanwhile. No fix was attempted; the node could ask several producers at once.

**Test.** `StaleEpochTest.SlowBootstrapPeerDoesNotDelayANewHolder` is the test without the restarts, over up to 16 seeds, and is expected to fail.
