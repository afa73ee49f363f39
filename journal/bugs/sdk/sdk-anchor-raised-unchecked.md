# An SDK store forgot a restore of the cluster

**Found by.** A model tester of the SDK.

**Symptom.** A store paid an invoice again that another program had paid on the restored chain. That took a payment in flight during the restore, or one call while the
only archive with the replaced header was paused.

**Cause.** Both appended an anchor of the new chain without having checked the previous one, and only the last anchor was ever checked.

**Fix.** An outcome checks the last anchor before it appends one. If no reachable producer has that header, the new anchor links to the unchecked one. Each batch
retries the link until the header is served, or every URL has denied it.

**Open.** A payment during the archive's outage is still unchecked. Waiting instead would stop each idle wallet of a chain that prunes while any one URL is down.

**Test.** `cluster-restore.test.ts`: "after the outcome of a payment that was in flight", and "once the archive with the replaced header answers again".
A model tester of the SDK later found that both pass without an outcome's header checks. In `restore-before-anchor.test.ts`,
"pays once if a receipt is the first response of the restored chain" fails without them.

**Cost.** Up to two header queries before a batch of outcomes is returned. While an unchecked anchor remains and a URL is silent, each read of the account for a batch takes 1 s more.
