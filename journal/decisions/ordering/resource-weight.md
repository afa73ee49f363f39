# One resource weight

2027-01-10.

## Problem

Four numbers stood for what a transaction costs a holder. The tail counted a *memory weight* that knew only salts, snapshots counted one that also knew ids, and the index's backlog,
a replica's forwarder and the space check counted transactions. So random keys took 2.7 times the tail's limit, and an import of 256 ids counted as one transfer in a backlog of 5 million.

## Measurements

`ResourceWeightMemoryTest` measures the heap of an executor, a committer and the read sets, for 50 unfinalized blocks of 20 transactions. Small blocks share the fewest trie nodes. A unit has 896 bytes.

| Load | Bytes for a transaction | Earlier weight in the tail | Resource weight |
|---|---|---|---|
| Transfers | 885 | 1 | 1 |
| Random keys, of one wallet with 100,000, or of 100 wallets | 1,897, 1,880 | **1** | 4 |
| Imports of 256 ids | 289,765 | **256** | 1,024 to 1,027 |
| Reservations of a wallet that has 50,000 | 5,424 | **1** | 8 |
| Payments of hot keys, with 16 signers | 2,469 | **1** | 3 |
| Openings with a recovery account | 1,728 | **1** | 3 |
| Nonces on new pages | 1,400 | **1** | 2 |
| Atomic transfers of 16 legs | 6,001 | 16 | 18 |
| Saltings of 32 accounts | 4,334 | 8 | 8 |
| Changes to 16 signers | 3,479 | 17 | 19 |

I had expected only ids to be missing. Hot keys, openings and nonces were a surprise, and the first and last cannot be read from a transaction.

## Options

| Option | Verdict |
|---|---|
| Raise `get_weight()` | Rejected. It is a rule of validity for batches and blocks, released clients split requests by it, and it prices proofs, which a key does not make four times dearer. |
| Limit the tail by the allocator's figures | Rejected. Holders would disagree, and a follower could refuse to execute what the leader needs for finality. |
| Only a function of the transaction | Tried first. It failed the test for hot keys, openings and nonces. |
| **That function, plus two counts from execution** | Chosen. The leader extends only an executed tip, so all holders get the same sum. |
| One limit for the tail, in the new unit | Rejected. It would cut what slow provers have in flight to a quarter with random keys, or let plain transfers queue four times as long. The count stays, as a limit of time. |

The tail, the replay's tail and the snapshot interval use the resource weight; snapshots only the part that needs no state. Admission and expiries get it through the lane's capacity, which is at most the tail's.
Queues that hold transactions without trie versions count `get_weight()`: the index's backlog, the history cursor, the forwarder and the space check.

## Costs

- A halt with the default settings now holds 1.25 million random keys instead of 5 million, or 8 s of the peak instead of 33. Later ones get a retryable refusal. Its memory falls from about 13 GB to under 4.5 (calculated).
- Each holder reads each transaction once more, for the index's backlog. That was not measured.

## What remains

- The weight of an entry covers a trie of about 20 million keys (calculated: 80 bytes for each further level). A wallet that chooses its ids' times, and grinds their hashes, can reach about 70 levels, and so about twice the weight, with one key in each block.
- Credits count `get_weight()`. They measure the rate in that unit, so they follow the mix, but a partner's random keys get the same share as another's plain transfers.
