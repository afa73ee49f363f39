# A restore that keeps `instanceId` can repeat a payment in flight

**Found by.** The model that fixed the SDK's wallet.

**Symptom.** A custom store is restored under a running worker that saw none of the lost records. The worker pays a key whose
first transaction is still in flight. This bug is open. The manual of 0.2.0 excluded it, with all snapshots and copies without
`instanceId`.

**Cause.** All that the worker can read is the same as if the key had never been requested.

**Fix.** None short of a claim and a fence for every batch, which would take three rounds of finality instead of one and a window
of nonces each time. A check of the store after signing only narrows the interval.

**Test.** `restored-stores.test.ts`: "fences a payment in flight", an expected failure.

**Cost.** None.
