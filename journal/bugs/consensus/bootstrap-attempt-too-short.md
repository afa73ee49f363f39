# A member never reached a bootstrap endpoint with a long round trip

**Found by** a model developer, who showed it in a unit test.

**Symptom.** At a round trip of 1.5 s, a member that needed hand-overs never got them.

**Cause.** Each attempt of a member ended after 3 s, and a response takes three round trips. Only the timeout of a node that is no member adapted.

**Fix.** Both have the same timeout. It doubles after an attempt without a response, up to 10 s, and is twice the delay of the last response otherwise. The transport ends a handshake after 6 s anyway.

**Test.** `MemberReachesAnEndpointWithALongRoundTrip`, up to a round trip of 3 s.

**Cost.** After two attempts without a response, an endpoint that accepts the link and stays silent occupies a member for 10 s instead of 3.
