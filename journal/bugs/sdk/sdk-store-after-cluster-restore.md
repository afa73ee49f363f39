# After a restore of the cluster, an SDK store paid twice or reported another payment

**Found by.** A model tester of the clients.

**Symptom.** A restore lost blocks that a store had seen. The store then paid an invoice that another program had paid on the restored chain,
or returned `applied` with the receipt of an unrelated transfer.

**Cause.** The import progress, the index and the fences named nonces but no block, and the restored chain used those nonces again.

**Fix.** Before it records anything about the ledger, the store appends a verified header to a log of anchors. Each batch checks that the chain has the last one.
If not, the store starts a new generation of those records, as at an upgrade, and keeps its reservations. A receipt from the index must also have the indexed operation.

A pruned anchor has [its own entry](sdk-pruned-anchor-hides-restore.md).

**Test.** `cluster-restore.test.ts`.

**Cost.** Each batch takes up to two header queries, two more commits and two more records. A payment waits until a producer proves the height that the store has seen.
After a loss, the store reads the wallet's history again.
