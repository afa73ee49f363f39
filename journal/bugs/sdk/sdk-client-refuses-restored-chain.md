# A running SDK client times out after a restore of the cluster

**Found by.** A model tester of the SDK.

**Symptom.** After a restore that lost blocks, each read and payment of a running `Client` times out until the chain regains the lost height.

**Cause.** The client refuses a proof below the highest that it has verified, so that a lagging or lying producer cannot return an old balance.

**Fix.** On one chain, the certificate of a later view covers every final block. One that is lower than the verified height therefore proves a restore,
and the client continues at its height. It then refuses states of the lost blocks above it.

**Rejected.** Accepting a lower header with a later timestamp: [timestamps can decrease](../../../docs/internals/protocol.md#time) without any restore.

**Limit.** A client keeps the hand-overs that it has verified, so it needs a restart if the restore has lost one.

**Test.** `cluster-restore.test.ts`: "a running client reads the restored chain" and "a running wallet pays its lost key again".
