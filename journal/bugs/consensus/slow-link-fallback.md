# A validator with a long round trip never fell back

**Found** by a model tester of the validators. With both relays down and three of seven validators at a round trip of 750 ms, no transfer
was final in 120 s.

**Cause.** A fallback attempt lasted at most 2.8 s, and was dropped even if its link was up. The first heartbeat takes four round trips.

**Fix.** From the twelfth attempt on, every sixth, which dials a producer, has 12 s to connect. That exceeds the transport's own
handshake timeout. Once a link is up, it gets as long again as it took to connect, and so do later attempts. Letting all attempts grow
would have slowed every search after a long outage.

**Test.** `ValidatorReconnectionTest.ValidatorsWithALongRoundTripFallBackToProducers`.

**Cost.** Such a validator searches for about 18 s first (calculated). A dead producer can hold up a long search by 12 s.

**Not changed.** `BootstrapDialler` also has a fixed attempt, of 3 s, which may keep such a member from fetching hand-overs that no
ordinary link delivers. That was read, not reproduced.
