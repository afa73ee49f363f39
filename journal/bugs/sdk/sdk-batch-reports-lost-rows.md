# A batch that ran through a restore of the cluster reported lost rows as paid

**Found by.** A model tester of the clients.

**Symptom.** `payBatch` returned 600 rows as `applied`, of which 474 had arrived.

**Cause.** The batch kept the receipts of the lost blocks, although its store had detected the restore.

**Fix.** If the store's view became stale during a batch, the batch checks the header of each outcome. A row of a replaced block is `unresolved`.
It is not sent again automatically: the caller may have paid it otherwise since.

A batch with a failed row makes the same check, also after its deadline, because it may not have read the restored chain. If no producer answers, its other rows are
`unresolved` with `answer_unconfirmed`. The test is "if the batch times out first" in `restore-before-anchor.test.ts`.

**Test.** `cluster-restore.test.ts`: "reports the lost rows of a running batch".

**Cost.** Two header queries for each block of a batch, after a restore of the store or the cluster, and for each view after a failed row.
A batch that ends in a plain outage reports no row as final until it is run again.
