# Holders disconnected a replica that had lost a header

Found by a model tester of the core, in 0.3.0.

**Symptom.** One old header was corrupt on every node. The replica refused even the statements of new heights, and every holder closed its link once a second.

**Cause.** A replica runs the holders' recovery code, which asks for the timestamps of lost headers. `ReplicaFeed` did not serve that request, and took it for a protocol violation.

**Fix.** The feed serves it. The request for damaged pages of ids had the same fault, and is served too. No message is new; a holder of 0.3.0 still disconnects the replica.

**Tests.** `ReplicaFetchesTheTimestampsAndKeepsItsLinks` and `HolderServesTheRepairOfIdPages`.
