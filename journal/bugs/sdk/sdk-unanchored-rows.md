# A batch reported lost rows that no anchor covered

**Found by.** A model tester of the SDK.

**Symptom.** The connection failed after 64 receipts, and a restore lost them. `payBatch` returned 65 rows as `applied`, of which one had arrived.

**Cause.** Outcomes are returned after `attemptTimeoutMs` even if their anchor is not stored. The next row anchored on the restored chain, so
the view never became stale, and the batch skipped [its check](sdk-batch-reports-lost-rows.md).

**Fix.** The view counts these failures, and a batch during which one occurred checks the headers of its outcomes too. A late anchor
update checks its own header before it records the nonces.

If no producer answers, a row is `unresolved` if the batch has failed, or has seen a recovery after that row.

**Test.** `restore-before-anchor.test.ts`: "lost rows that no anchor covers", and "if the batch times out first".

**Cost.** After such a failure, two header queries for each view of the batch. In an outage, the batch waits for them for up to `timeoutMs`.
