# Replay protection: unordered single-use nonces

2027-01-08: the limit of 1,024 ranges was a mistake, and a [nonce tree](nonce-tree.md) has replaced it.

## Problem

One wallet sends half of all traffic: 75,000 transfers/s, from several workers, through 16 producers whose lanes are
ordered independently. Its transfers cannot arrive in order, and some are lost when a producer dies. A resubmission must
never pay twice, at any later time, and must find the original outcome. Whatever remembers used nonces is part of the
state, so a prover has to receive and hash it.

## What others do

| System | Mechanism | Source |
|---|---|---|
| XRP Ledger | Sequence numbers in order. `TicketCreate` sets numbers aside for use in any order; an account owns at most 250, each a ledger object. | xrpl.org/tickets.html, xrpl.org/ticketcreate.html |
| Aptos, AIP-123 | A random 64-bit nonce. The chain keeps recent (sender, nonce) pairs, and a transaction expires within 60 s. A pair can be used again after garbage collection, so it does not identify a transaction. | aptos.dev/build/aips/aip-123, aptos.dev/build/guides/orderless-transactions |
| TigerBeetle | The client generates and persists an id before submitting. Transfers are never deleted, and an id has at most one. | docs.tigerbeetle.com/coding/reliable-transaction-submission, docs.tigerbeetle.com/reference/transfer |
| A proposal for the XRP Ledger | Instead of tickets, store the highest sequence number and the ranges that were skipped. | gist.github.com/wilsonianb |

## Options

The sizes in this table are calculated for the reference load, not measured.

| Option | State | Why not |
|---|---|---|
| Strict sequence | 8 bytes an account | Producers would have to reorder across lanes, and one lost transfer blocks 75,000 a second behind it. |
| Tickets | 250 objects an account | 250 tickets last the hot sender 3 ms, and refilling takes a round trip through the ledger. |
| Expiring nonce set | 9 million entries for 60 s | Needs a second authenticated structure with inserts and deletes in every witness. Idempotency ends with the window. |
| Permanent id set | 13 billion entries a day | Right semantics, but unbounded proven state. |
| Sliding bitmap | 9 KB for each second of reordering | One lost transfer stops the window, or the window slides past it and forgets whether it paid. |
| **Lowest unused nonce and used ranges** | 8 bytes, and 16 for each gap | Chosen. |

Ranges cost memory per gap, not per transfer, and a lost transfer is one gap however long it stays open. The pair
(sender, nonce) identifies a transfer forever, as TigerBeetle's id does, and "this nonce is unused" has a Merkle proof.
The price: clients must allocate nonces densely. Random nonces fill the 1,024 ranges after 1,024 transfers.

## Data structure

Check and insert, 5 million nonces drawn at random from a sliding pool, three runs each, on a loaded machine:

| Structure | About 66 open ranges | About 212 |
|---|---|---|
| Sorted vector, branch-free search | 56, 79, 79 ns | 96, 109, 108 ns |
| Sorted vector, `std::lower_bound` | 101, 108, 109 ns | 141, 153, 161 ns |
| `std::map` of ranges | 74, 97, 97 ns | 117, 109, 116 ns |
| `std::unordered_set` of every nonce (unbounded) | 89, 65, 67 ns | 82, 75, 76 ns |

The expectation was that the vector would beat the map by a wide margin. It does not: it searches twice (once to decide,
once to insert) and moves half of its elements when a gap opens or closes. It stays because it is also the hashed and
transmitted form, so a witness or a leaf needs no conversion. Fully shuffled nonces are the worst case; batches of
consecutive nonces only extend a range.

## Rules that follow

- **Nonce use is checked before expiry and key.** Otherwise a paid transfer that is resubmitted late would be reported as
  expired, and the client would pay again.
- **The lowest unused nonce always fits**, and so does any nonce adjacent to a range. An account with a full set can always
  cancel its first gap.
- **A cancellation applies only if its whole range is unused.** Its receipt then proves non-payment for every nonce in the
  range. It also makes insertion invertible, so rollback needs no copy of the set.
- **A cancellation that covers a used nonce is `invalid_fields`, not `nonce_used`.** `nonce_used` tells ingress to look up
  the outcome of the transaction's own nonce, and here there would be none.
- **2^64 - 1 is not a nonce**, so `next_nonce` cannot wrap to 0 and reopen every nonce.
