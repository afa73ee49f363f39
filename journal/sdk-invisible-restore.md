# A restore that keeps `instanceId` can repeat a payment in flight

**Found by.** The model that fixed the SDK's wallet.

**Symptom.** A custom store is restored under a running worker that saw none of the lost records. The worker pays a key whose
first transaction is still in flight. This bug is open. The manual of 0.2.0 excluded it, with all snapshots and copies without
`instanceId`.

**Cause.** All that the worker can read is the same as if the key had never been requested.

**No fix within this design.** The worker must pay a key that was never requested, so it also pays this one. That is safe only if its transaction
excludes every one that a lost record can have led to, and there are three ways to get that:

| Way | Why it was not built |
|---|---|
| Cancel all unassigned nonces before each batch | A claim, a fence and a window for each batch: three rounds of finality instead of one, and two cancellations in the statement. |
| Announce each batch on the ledger before signing | The same, with two rounds. |
| Derive the nonce from the key | Scattered nonces fill the account's nonce tree, each collision costs a round, and old stores allocate by a counter. |

A check of the store after signing, or a new claim after an idle period, only narrows the interval. A store that changes its `instanceId`
is safe, even if [a commit crosses the restore](sdk-commit-after-restore.md).

**Test.** `restored-stores.test.ts`: "fences a payment in flight", an expected failure.

**Cost.** None.
