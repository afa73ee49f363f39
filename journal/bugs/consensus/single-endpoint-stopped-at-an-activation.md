# A validator with one endpoint never passed an activation

**Found by** a model tester of [the rule of two senders](validator-follows-one-upstream.md), which caused it.

**Symptom.** A release was activated, and all holders and relays were replaced later. An absent or empty validator with one current holder in `producer_endpoints` stayed before the activation.
That showed in 4 of 4 starts, with the switch from 0.3.0 and with that to the next release. Without the activation it voted within 6 s.

**Cause.** A node looks for the second sender among the holders that the hand-overs name. A batch ends at an activation, so it named only holders that were gone.

**Fix.** One dialled peer suffices for a batch that ends at an activation, once the node has had no link to a member and no answer from another key for 15 s.

**Tests.** `ValidatorTakesAnActivationFromTheOnlyPeerThatAnswers` and `ValidatorWithALinkToAMemberTakesNoActivationFromOnePeer`.

**Cost.** Such a validator waits 15 s for each activation. One that reaches nothing but a member of a rehearsal takes that chain's activation, as in 0.3.0. `spec/adoption.pml` does not model this timeout.

**What remains.** From reading, a validator that can reach only one member takes no other hand-over that it cannot link by hash.
