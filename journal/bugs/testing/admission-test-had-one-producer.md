# The test of a waiting node's admission had one producer

**Found by** the full CI, after a node that awaits admission began to need a hand-over from two senders.

`UnknownKeyWaitsForItsAdmissionAtAConfiguredEndpoint` ran one producer, so the node rightly never stored the hand-over, and the test timed out.
It now runs two, neither at its address in the genesis. One is configured, and only the hand-over names the other's address. Its assertions and timeout are unchanged.

With one configured endpoint, a real node learns the other holders' addresses from the hand-overs that this endpoint sends, and asks one of them. That failed [across an activation](../consensus/single-endpoint-stopped-at-an-activation.md).
