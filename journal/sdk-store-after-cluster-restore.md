# After a restore of the cluster, an SDK store paid twice or reported another payment

**Found by.** A model tester of the clients.

**Symptom.** A restore lost blocks that a store had seen. The store then paid an invoice that another program had paid on the restored chain,
or returned `applied` with the receipt of an unrelated transfer.

**Cause.** The import progress, the index and the fences named nonces but no block, and the restored chain used those nonces again.

**Fix.** Before it records anything about the ledger, the store appends a verified header to a log of anchors. Each batch checks that the chain has the last one.
If not, the store starts a new generation of those records, as at an upgrade, and keeps its reservations. A receipt from the index must also have the indexed operation.

**Open.** If the anchor's header is pruned at every reachable URL, the store is trusted. Refusing it would bring back
[an earlier bug](sdk-own-missing-receipt-blocks-wallet.md) for each idle wallet of a chain that prunes. By reading, a call that is in flight during the whole restore
also hides it, if its outcome is higher than the lost anchor.

**Test.** `cluster-restore.test.ts`. Its last case is an expected failure.

**Cost.** Each batch takes up to two header queries, two more commits and two more records. A payment waits until a producer proves the height that the store has seen.
After a loss, the store reads the wallet's history again.
