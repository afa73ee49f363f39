# A restore that kept `instanceId` repeated a payment in flight

**Found by.** The model that fixed the SDK's wallet.

**Symptom.** A custom store was restored under a running worker that had seen none of the lost records. The worker paid a key whose
first transaction was still in flight, and both executed. The manual of 0.2.0 recommended an `instanceId` that survives a restore.

**Cause.** Workers shared a window. A worker detects the loss of what it has read or written, but not that of another worker's assignments.
It assigned their nonces again, and nothing cancelled their transactions.

**Fix.** A worker assigns nonces only in a window that it has claimed itself, so it has seen each assignment there. Any other worker's transaction
is in another window, and the fence between the two cancels or imports it. A store that does report each restore declares that with
`detectsRestores`, and its workers share windows as before. `FileStore` does.

| Rejected | Why |
|---|---|
| A claim and a fence for each batch | It slows a single worker too, and concurrent workers still adopt one window. |
| Announcing each batch on the ledger before signing | Two rounds of finality and a cancellation for each batch, even for a single worker. Not built. |
| Deriving the nonce from the key | Scattered nonces fill the account's nonce tree, and old stores allocate by a counter. Not built. |
| Checking the store after signing, or a new claim after an idle period | It only narrows the interval. |

**Test.** `restored-stores.test.ts`: "fences a payment in flight", formerly an expected failure, and "eight workers that take turns".
`obligations.test.ts` runs each seed with unreported failovers too. Seeds 1 to 60 pass, but seeds 1 to 12 also did before the fix.

**Cost.** Without `detectsRestores`, each change of the paying worker takes a claim, a fence and a window. With enough busy workers, calls time out.
A prototype of the same rule, one run each, with workers in one process that paid one key at a time, at load averages of 140 to 160:

| Workers | Duration | Payments | Median latency | Longest |
|---|---|---|---|---|
| 8, with a shared window | 30 s | 716 | 0.3 s | 2.5 s |
| 8 | 30 s | 109 | 2.2 s | 4.3 s |
| 32 | 70 s | 120 | 22 s | 35 s |

Of 8 workers, one whose store calls took 25 ms instead of 1 ms made 11 payments, and the others 19 to 23 each.
