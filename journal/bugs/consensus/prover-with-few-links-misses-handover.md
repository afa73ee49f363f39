# A prover that reaches at most f holders never enters the next epoch

**Found by** a model tester of the core, from reading the [rules for hand-overs](../../decisions/consensus/handover-acceptance.md). It is **open**, and no fix was built.

**Symptom.** The only prover had a link to one of five holders, and payments worked. After a membership change, none was final within 45 s, whether the other links were reset or stalled.
`diagnose` reported only `proving_behind`. Version 0.3.0 continued after 0.2 s, as did validators with one link. In the simulator, the chain resumes when the links return.

**Cause.** A prover has no headers, so it stores a hand-over only once f + 1 holders have sent it.

**Why it is open.** The prover cannot tell this case from an outage in which it reaches only a holder of a lost chain.

| Option | Objection |
|---|---|
| Accept the only reachable holder after a timeout | It brings back [an earlier bug](rehearsal-handover-aborts-holders.md): an outage then moves the prover to a lost chain until its directory is erased |
| Accept a hand-over whose block the prover has proven | One lying holder can send a lost block as a job, and so stop every prover. A restart loses the evidence. |
| The holder relays a [read certificate](../../../docs/reference/formats.md#read-certificate) for the prover's challenge | It should work, but needs new messages between members, and there was no time to test them |

The liveness assumption excludes links that stay cut, but not outages, so the first two would replace a halt outside the promises by one within them.

**Test.** `ProversThatReachOneHolderEnterTheNextEpoch` is expected to fail.
