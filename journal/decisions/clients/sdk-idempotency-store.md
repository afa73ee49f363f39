# The SDK's idempotency store

Version 0.2.1 changed the import and the fencing; see [the wallet's invariants](../../bugs/sdk/sdk-wallet-invariants.md).

## Problem

The ledger deduplicates by `(sender, nonce)`, and callers by their own key. Something must bind the two before the first byte is
sent, for several processes that may be killed at any point. Nonces must also stay dense: an account holds at most 1,024 used
ranges, and each nonce that is reserved and never sent opens another.

## Where the binding lives

Measured on a shared machine with a load average near 80, where one sync took several milliseconds.

| Option | Result |
|---|---|
| No store: the nonce is a hash of the key | Not built. Each payment would open a range, so the 1,025th is refused. |
| A file for each key, synced and linked | 7.1 ms for each key, with two syncs, and no batching. A counter would still need a lock. |
| A shared append-only log | Not built. Every worker would read all history at its start and index it in memory. |
| SQLite | Not built. `node:sqlite` is missing from Node 18 and 20. |
| **LMDB**, one commit for each key | 8.5 ms for each key |
| **LMDB**, 2,048 random keys in a commit | 18 µs for each of the first 20,000 keys, 51 µs for the next 200,000; 246 bytes each |

LMDB has transactions across processes, a write lock that survives its holder's death, and prebuilt binaries that install without
scripts. The price is a native dependency of 19 MB. All of the gain is from batching, so the wallet groups concurrent calls.

Two defaults of the `lmdb` package were wrong for this use. With `overlappingSync`, a commit is visible before it is synced: a
second worker could send that nonce, and a power loss would then erase the binding. And `transaction()` keeps the writes of a
callback that throws, which could store a key without advancing the counter; `childTransaction()` rolls them back.

The store's directory has no default. One relative to the working directory would give two workers two stores, and pay twice.

The store holds no outcomes. A repeated call submits the same nonce and verifies the ledger's receipt, which needs no second commit
and no trust in the local copy: 0.22 ms of CPU for each row, against 0.32 ms for a new payment. The cost is that a repeat is
unresolved once every reachable holder has pruned the receipt.

## Gaps

| Option | Verdict |
|---|---|
| Blocks of nonces for each worker | Every restart, even a clean one, would leave a gap. |
| Another worker completes abandoned payments | Needs leases and a second commit, and moves money that no caller is waiting for. |
| **Cancel gaps when the ranges are full** | Chosen |

The gaps are read from two verified account proofs, 2 s apart, so the store needs no record of them. Cancelling the nonce of a worker
that is only slow is safe: it gets the cancellation's receipt, and the store replaces a nonce only if it is still the one that the
caller saw consumed. A test abandons every second one of 2,200 payments. The others finish, and a rerun pays each of the rest once.

The first design allocated above the account's highest used nonce and would cancel every gap. `proofledger payout` uses nonces from
2^63 of the same wallets, so that would have entered its range. The SDK ignores everything from 2^62.

## Telling payments apart

A receipt for the stored nonce with the same operation counts as this payment. Another tool could make an equal transfer with that
nonce, so the default reference is a hash of the key. A caller's own reference gives up this protection unless it is unique.

## A store that lacks the wallet's history

Having no default directory was not enough. The documented `new FileStore("payments")`, run from another directory, made an empty
store, which started above the account's used nonces and paid every key again. A lost volume or a restored copy does the same.

| Option | Verdict |
|---|---|
| Require an absolute path, or an explicit `create` | Breaks every documented program, and `resolve("payments")` or an empty volume still pays twice. |
| Refuse a new store for a wallet that has used any nonce | Safe and free, but one `proofledger transfer` would stop the five-line example. |
| Record the store's id on the chain | An extra transaction that signing policies must allow, and existing wallets have none. |
| **Read the missing receipts from the ledger** | Chosen |

Before each batch of reservations, the wallet asks for the status of the store's next nonce: one request and no pairing. If it is
used, the wallet indexes the verified receipts up to the account's highest used nonce, by reference and by operation, and advances the
store after each page. Waiting for a nonce conflict would have been free, but in a batch only the first rows conflict, and a later row
repeats a paid key with an unused nonce. Two stores that send one key within one finality delay remain uncovered.

Two stores could also send an equal operation, with a caller's reference, under one nonce, and both report it as applied. The only
other signed field is the expiry height, so such a transaction now carries 16 bits of the key's hash there. That extends its validity
by up to 65,535 blocks, and leaves a chance of 1 in 65,536 for a pair that races. Existing reservations have no tag and must not be
taken for another's, which would pay twice, so the tag is checked only if the store has it.

## Gaps of another store, and custom stores

2027-01-08. Two cases paid twice without any race, and `other-stores.test.ts` reproduced both.

- The check asked only for the store's next nonce. If another store had reserved that one and sent only later ones, a running wallet
  noticed nothing. It now also reads the account's used ranges, in a parallel request and unverified, so without a pairing.
- A store without `getNextNonce` skipped the import. Requiring the method would stop every program with a released custom store. But
  `consumedNonce` is a compare-and-swap, so the wallet keeps the next nonce in one reservation. The two commits are not atomic, which is
  harmless: no nonce is sent before the second.

What remains is a store that pays while another has unresolved reservations. It can take their nonces, which the first store never
imports because they are below its next one, or send one key under a second nonce before the first is visible. Two new stores
that started one batch of 3,000 together made exactly 3,000 payments in ten of ten runs, because they chose the same nonces. With one
batch reversed, they made 3,904 to 4,472.

| Option | Verdict |
|---|---|
| Send a batch's first nonce alone, as a lock | Doubles the latency of a batch, and the loser races for the second nonce |
| Import all receipts before resuming a reservation | Every crash of a correctly used store would cost a scan of its history, and races remain |
| A lease on the ledger, with transactions that expire with it | Exact, but an idle wallet pays a round of finality, and a new store waits for the expiry |
| Fencing: a store claims a nonce region by cancelling the rest of its predecessor's | Should be exact, and free in the steady state. It changes the nonces that programs see, needs a claim before the first payment, and `transfer` would have to avoid the regions. The design to build if two live stores must be supported. |

## Fencing

2027-01-08. Built, in `window-owner.ts`. The invariant: a store signs a request only in a window that it has claimed, and claims one
only after every lower window of another store is fully used and indexed. Safety needs no fresh read and no honest producer, because a
fenced store's nonces are cancelled. A reservation outside the store's windows is resolved by submitting a cancellation of its nonce.

| Choice | Rejected | Why |
|---|---|---|
| A claim is its own `cancel_nonces`, on a high nonce that stands for the window | The fence as the claim | The first store has nobody to fence. This way a wallet with one store keeps the nonces 0, 1, 2 and so on. |
| The store's 62-bit id is the claim's expiry height | A transfer to itself with the id as its reference | Statements would show an amount. A claim that executes late is only another takeover. |
| Windows of 2^16 nonces; only claimed ones are cancelled | Regions of 2^32, or cancelling all lower nonces | Those would consume the nonces of programs that count from a million, or use timestamps. The price is one round of finality for each 65,536 payments. |
| A fenced store takes over again, after a random backoff if it lost a race | A permanent error | Alternating stores worked before, and one run from a wrong directory would disable the right store. |
| `FileStore` mixes its inode number into the id | The stored seed alone | A copied directory would share its original's windows. A false alarm costs one takeover. |

Two errors in the first version, found by rereading. The owned range included windows that a claim had skipped, which nobody fences.
And a batch can reserve past its window's end, where another store may then pay with an equal operation and an equal 16-bit tag; so
a tagged receipt counts only in a window that this store claimed. The tag now matters only against senders without a store.
An untagged reservation of version 0.1.0 still accepts any equal operation under its nonce, since it may have been sent without a claim.

The reversed race of 3,000 made exactly 3,000 payments in ten of ten runs, in 1.8 to 3.2 s. Three stores with two workers each, paying
300 keys in random order, made 300 in three of three runs, in 26 to 28 s. One takeover took 0.52 s.

CPU time for each payment, in ms, with the three versions in one process and their calls interleaved; three runs at a load average
near 40. Separate processes varied by up to 65% with the load, which hid every difference.

| Version | One at a time (45 calls a run) | Batches of 5,000 (6 a run) |
|---|---|---|
| One status request for each batch | 21.2, 19.1, 19.9 | 0.269, 0.277, 0.278 |
| With the account request | 22.0, 20.2, 21.5 | 0.272, 0.274, 0.262 |
| Fencing | 21.7, 20.2, 19.5 | 0.269, 0.282, 0.277 |

The account request cost about 1 ms for each batch. A fence uses the store's next nonce, so the status request detects it, and the
wallet now omits the account request inside its own window. A new store's first payment takes 274 to 302 ms instead of 119 to 143.
