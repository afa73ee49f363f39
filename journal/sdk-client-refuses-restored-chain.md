# A running SDK client times out after a restore of the cluster

**Found by.** A model tester of the SDK.

**Symptom.** After a restore that lost blocks, each read and payment of a running `Client` times out until the chain regains the lost height. This bug is open.

**Cause.** The client refuses a proof below the highest that it has verified, so that a lagging or lying producer cannot return an old balance.

**No fix yet.** Accepting a lower header with a later timestamp was considered and not built. [Timestamps can decrease](../docs/protocol.md#time) along one chain, so that could
return an old balance without any restore. The manual of the restore now says to restart clients.

**Test.** `cluster-restore.test.ts`: "a running client reads the restored chain", an expected failure.
