# A membership change starved under overload

What is open below was fixed with the [admission credits](../../decisions/ordering/admission-credits.md).

**Found by** a model that reviewed the simulator's history: a schedule had been changed to stop its load first.

**Cause.** A change competed for the lane like any transaction of its sender, so an overloaded operator's wallet could not even remove a faulty member.

**Fix.** A change that the governance keys have signed, and that would execute, passes the window and the lane's limit. A producer admits one a second in that way, because any wallet can submit a copy.

**Cost.** The tail can exceed its limit by those changes.

**Open.** A cancellation of the change's nonce has no such priority, and no fix was attempted. In the simulator, with a prover of under 50 transfers a second,
it took over 10 s with 1 of 10 seeds at 350 transactions a second, and with 6 of 9 at 700, at most 30 s.
`CancellationFromTheHeaviestSenderIsFinalWithinTenSeconds` is an expected failure.

**Test.** `GovernanceUnderOverloadTest.ChangeFromTheHeaviestSenderIsFinalWithinTenSeconds`.
