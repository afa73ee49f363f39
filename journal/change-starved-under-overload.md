# A membership change starved under overload

**Found by** a model that reviewed the simulator's history: a schedule had been changed to stop its load first.

**Cause.** A change competed for the lane like any transaction of its sender, so an overloaded operator's wallet could not even remove a faulty member.

**Fix.** A change that the governance keys have signed, and that would execute, passes the window and the lane's limit. A producer admits one a second in that way, because any wallet can submit a copy.

**Cost.** The tail can exceed its limit by those changes. A cancellation of the change's nonce has no such priority.

**Test.** `GovernanceUnderOverloadTest.ChangeFromTheHeaviestSenderIsFinalWithinTenSeconds`.
