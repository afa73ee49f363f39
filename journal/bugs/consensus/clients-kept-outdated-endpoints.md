# Clients stayed 10 s at each outdated bootstrap endpoint

**Found by** a model tester, by reading the change that adapts a member's bootstrap timeout to the round trip. It was shown in simulation only.

**Symptom.** A client that reached no holder left an endpoint without new hand-overs after 3, 6 and then 10 s, instead of 3 s each.

**Cause.** Clients share `BootstrapDialler` with members, but never called `note_response`, so every attempt counted as a timeout.

**Fix.** `EpochFollower` reports each message of the endpoint. The dialler has no other user. This costs nothing.

**Test.** `ClientLeavesEachOutdatedEndpointAfterThreeSeconds`.
