# The invariants of the SDK's wallet

The wallet of 0.2.0, which [an earlier entry](../../decisions/clients/sdk-idempotency-store.md) describes, used one counter to allocate nonces and to
remember what it had imported, and trusted a stored claim if the store's inode number was unchanged. A model tester made it pay
twice in six ways. Version 0.2.1 replaces those rules with these.

1. Before a request is signed, each used nonce is known to be the store's own or is indexed. The store keeps that set of nonces,
   and compares it with the later of two producers' account proofs. A missing receipt
   [never counts as another payment](sdk-pruned-receipt-hides-others.md); only `firstNonce` and `skippedNonces` exempt a nonce.
2. Each keyed operation of another sender is indexed, whatever its kind or outcome.
3. A store *assigns* a reserved nonce only in a window whose claim id was stored after the process started. Claim ids are random and
   have sequence numbers, so running workers adopt the claim of one that starts, if the store has `detectsRestores`.
4. A request is signed only with an assigned nonce, after each nonce of the lower claimed windows is used or assigned in this store.
5. A changed `instanceId`, a lower counter, or a missing record that the process has seen discards all that the process has cached.
6. A receipt without the key's hash is the key's only if the store recorded that transaction's hash before it was sent.
7. A record that depends on earlier ones counts only if its [marker](sdk-commit-after-restore.md) exists.
8. A request is [sent](sdk-payment-in-flight-during-restore.md) only to a chain that has the anchor which covers its claim and its fences.
   They are anchored at [the headers that proved them](sdk-restore-before-anchor.md).

Of two stores with one key, the one with the higher window therefore has the other's reservation, finds its payment, or has cancelled it.

| Rejected | Why |
|---|---|
| More file attributes in the store's id | A restore in place and a disk snapshot change none. |
| Cancelling every unused nonce at a start | Each start would cancel the other workers' payments in flight, and their cosigners would be asked again. |
| Fencing before assigning | Processes that start faster than blocks finalize could take each other's windows without end. |
| Reading all of the last window's receipts at a start | Up to 65,536 pairings, and it fails once they are pruned. |
| Skipping what an older version's store has passed | Its counter may have passed a gap that the original of a copy filled later. |

## Evidence

`sdk/test/cluster/obligations.test.ts` runs seeded sequences of payments, races, kills, delayed deliveries, copies, restores and
transfers without a store. Each obligation's amount is its hidden id. With the SDK of 0.2.0, 11 of its 12 seeds execute an obligation
more than once. With 0.2.1, seeds 1 to 112 pass. Each seed also runs with pruning, an absent archive, connection resets and failovers.
`old-stores.test.ts` replays stores that the SDKs of 0.1.0 and 0.2.0 wrote, with interrupted payments.

## Cost

A process's first new payment waits for a claim and a fence. Each batch takes two account proofs instead of one status request, and two
commits instead of one, or three with a caller's reference. If every other producer hangs, it waits about `attemptTimeoutMs` longer.
A store of an older version reads the wallet's history once. `npm run bench`, one run each, at load averages of 86 to 128:

| CPU time for each payment | 0.2.0 | 0.2.1 |
|---|---|---|
| One at a time | 24 ms | 28 ms |
| Batch of 15,000 | 0.25 ms | 0.33 ms |
| Batch of 100,000 | 0.26 ms | 0.30 ms |

## What cannot be decided

A database loses committed records and keeps its `instanceId`, a running worker has seen none of them, and their transaction is still
in flight. Everything that this worker can read is then the same as if the payment had never been requested. So workers
[share a window](sdk-invisible-restore.md) only if the store declares that this cannot happen.
