# Wrong advice after a restart of all nodes

**Found by** a model tester of the operator's tools.

**How it showed.** `diagnose` reported `custody_short` and said to bring back holders that were running. It and the documents offered
a recovery for any number of absent holders, and a draft did not say that it could not resume the chain.

**Cause.** A restarted holder attests only after a quorum of validators has answered it, and `diagnose` took that effect for a cause.
The advice predates [acknowledgements](../consensus/unreleased-final-blocks.md), which need a release quorum even after a recovery.

**Fix.** Holders that do not attest yet are no `custody_short` while the validators lack a quorum, and only absent ones are to be brought back.
A draft warns with `quorum_missing` if its reporting holders are no release quorum. The documents give the numbers.

**Tests.** `test_holders_that_await_the_validators_after_a_restart_are_no_custody_shortage` and `RecoveryReplacesNoReleaseQuorum`.
