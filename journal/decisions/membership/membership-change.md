# Changing the membership

> Later: New holders now [attest without the history](../storage/history-readiness.md#signals), and [removals](../ordering/custody.md#removals) are guarded instead.

**Problem.** Home validators come and go, and servers and keys get replaced, while the ledger runs at 150,000 transfers/s.
Every node was built around one immutable `ChainContext`, and every table was indexed by position in its lists.

The CPU times below are from `membership_benchmark`: 4,000 validators, on a 32-core machine with a load average near 80.

## Slots, not lists

| Option | Verdict |
|---|---|
| Remove from the list and renumber | Every `NodeId`, link, group and bitmap position changes with each removal. |
| Append only, with tombstones | Bitmaps and the membership grow with every validator that ever joined. |
| A delta assigns slots; append only when none is vacant | Chosen. A list is as long as its peak member count. |

One update type, "slot *i* becomes this member or vacant", covers joining, leaving, stakes, addresses and key rotation. A
stake change then costs 200 bytes instead of 12, which the 64 KiB limit allows 330 times.

## Who checks what

| Step | 1 replaced validator | 64 |
|---|---|---|
| `apply_membership_delta`: every rule and proof of possession | 10 ms | 125 ms |
| `verify_handover`, reusing decompressed keys | 8 ms, 1.2 KB | 13 ms, 13 KB |
| A context from scratch, as at the genesis | 102 ms | |

Validators and clients skip the governance signatures and the proofs of possession: the block's proof covered them, and the
header binds the result. Repeating them would cost each validator the first row. The price is that a stolen proving key
can bind a false membership. It can already forge any balance, so that adds no assumption.

The executor runs the first row on the protocol thread, once for each epoch. The limit of 64 new voting keys keeps that
well below the 500 ms after which peers count a holder as down. Moving it to a job would make execution asynchronous for
one rare transaction.

## Where the delta travels

| Option | Verdict |
|---|---|
| In the variant by value | A delta has 5 containers, so every transaction would grow. |
| Only its hash in the transaction, and the delta as an attachment | `Transaction` stays trivially copyable, but submissions, batches, blocks, witnesses and receipts each need the attachment and a check that it is present. Not built. |
| A `shared_ptr` in the variant | Chosen. The size stays 168 bytes; a copy of 7,500 transfers with its destruction takes 61 µs. |

`ledger_benchmark --benchmark_filter=pipeline/1000000`, alternating, in ms of CPU for a block of 7,500: before 7.72, 7.18,
7.86; after 7.72, 7.69, 7.63. The transaction hash replaces the change by its hash, so all kinds still share one
multi-buffer pass. A block may carry one change, or 1,024 batches of them would exceed the message size.

My first draft gave a failed change an outcome. That lets any account put 64 KiB into each block, and it publishes a signed
change with a bad proof of possession, which anyone could replay for 125 ms on every executor. As a skip it never enters an
honest block.

## The producer at the boundary

| Option | Verdict |
|---|---|
| Rebuild the node for each epoch | Reloads 40 million accounts, and drops the lanes and the clients. |
| Rebuild ordering and proving only | Their timers and jobs capture `this`, so each needs a cancellable runtime, and the pooled batches must be carried over. |
| Order and prove past the boundary before it is final | Saves one round, but needs custody and links under a membership that may never take effect. |
| Stop ordering, and switch in place | Chosen. Lanes keep admitting, so clients see a delay and no refusal. |

The executor derives each next membership from the blocks, so replay and audit need no hand-overs to execute, and a lagging
producer can run the latest epoch's links while it replays an old one. Tables by holder have a fixed size of 256 slots;
about ten resize hooks, each a possible overrun, were the alternative.

A holder's status carries its epoch, and applies to what follows on that channel. Without it, an attestation from a holder
that is one epoch away fails verification and closes the link, exactly at the boundary.

One run with real processes on loopback (5 producers, 7 validators, profile `dev`, 2,000 transfers/s for 12 s) had three
changes, one of which removed the leader. The longest finality gap was 130 ms and the slowest transfer 333 ms, with no
refusal; two runs without a change had gaps of 117 and 150 ms.

## Guards

A change is final, so one that removes the quorum cannot be undone. The checkable part is whether the members that stay
could finalize alone, and the ledger refuses a change otherwise. I first wanted "new holders do not count for N blocks",
but no N fits both an empty chain and terabytes of history. Attesting only with the history needs no number.

## Clients

Hand-overs in every receipt would add at least 1.2 KB for each epoch. Clients fetch them once instead, and only receipt
files carry them. A checkpoint is an epoch and a header hash, short enough to publish anywhere; a file with the whole
membership would have 800 KB, but would spare a new client 8 ms for each epoch.
