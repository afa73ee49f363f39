# A slow bootstrap peer delayed a new holder

**Found by** a model tester who reviewed changed tests: `StaleEpochTest` had begun to restart the new holder until it was admitted.

**Cause.** A node that awaits admission asks one random producer for the hand-over, for up to 10 s. If that producer is slow, and the leader
needs the new holder for a quorum, the leader is not ready meanwhile.

**Fix.** Such a node leaves an endpoint at the next tick of 500 ms if it reports the same epoch, which endpoints now do. It leaves a silent one after 1 s; that timeout doubles
while it expires, and follows the last response time, so slow links still connect.

**Cost.** A node that is no member makes two handshakes a second, instead of one in ten seconds.

**Test.** `StaleEpochTest.SlowBootstrapPeerDoesNotDelayANewHolder`, over 16 seeds. One still failed, because the simulated transport drew every endpoint
at random, and so could hit slow ones many times in a row. It now dials them in turn, as the real transport does.
