# State tree, rollback and finalized reads

> Later: [Producer CPU](../ordering/producer-cpu.md) moved the tree to level 2. New account keys are now [checked at admission](../../../docs/internals/ledger.md#rules). Finalization [no longer executes again](../ordering/throughput-ceiling.md#finalization).

## Problem

At 40 million accounts a producer has about 5 GiB for state. The records take 2.38 GiB, and so does a full binary tree.
The same state is needed at three positions: executed, the committer's cursor (which also moves backward, on another
thread) and finalized. The tail between them reaches 5 million transfers, and one sender with 50-200 nonce ranges is in
half of them.

Measurements: `ledger_benchmark` at 40 million accounts, one thread of an AMD EPYC virtual machine under a load average
of about 16. Variants ran alternately, three times each. Figures marked "calculated" are for designs that were not built.

## Where the committer gets its accounts

| Option | Memory | |
|---|---|---|
| Full tree, no records; each block carries the earlier state of every account that it reads | 4.77 GiB, and about 0.4 GiB of logs for the tail (calculated) | The first plan. A log copies an account's ranges once a block, so 1,000 accounts with full sets cost 16 MB for each block that touches them all. The finalized state of an account is a search through the logs. |
| **Own records, tree from level k up** | 4.77 GiB + 2.38 GiB / 2^k | Chosen. The lowest levels are rehashed from 2^k adjacent cache lines. |

| k | Memory | Witnesses and commit, ns per transfer |
|---|---|---|
| 2 | 5.38 GiB | 1,143, 1,033, 1,222 |
| **3** | 5.08 GiB | 1,260, 1,028, 1,218 |
| 4 | 4.93 GiB | 1,386, 1,726, 1,670 |

Level 3 is within noise of level 2 and 0.3 GiB smaller. Level 4 costs a third more time for 0.15 GiB.

## No undo log

A transaction and its outcome determine the inverse change: the amount moves back, the nonce range leaves a set that has
only one representation, the previous key is the one in the transaction, and an opened account is the last one. Rolling
back 5 million transfers takes 135-147 ns each.

Finalized reads use a second record, created at an account's first unfinalized modification and released at its last.
Finalization applies the outcomes again, to those records. That costs 117-139 ns a transfer, but a read is one look-up
for any tail, and a range set is copied once, not once a block. The 5-million tail needs 0.21 GiB. When the two records
meet they are asserted equal, which checks apply against revert continuously.

## Proofs against the finalized root

| Option | Memory for 500,000 committed transfers | Proof |
|---|---|---|
| Log every overwritten node | About 300 MB (calculated) | A search of the logs for each sibling |
| A second tree | 0.3 GiB, and twice the hashing (calculated) | A read |
| **Keep level 12 of the finalized tree** | At most 0.35 MB a block, 24 MB (calculated) | 0.30-0.38 ms: rehash 4,096 finalized records, and the levels above the 9,766 subtree roots |

[Serving proofs](proof-serving.md) has replaced this choice.

## Appending inside a segment

The tree promotes an unpaired node instead of padding to a capacity. If a witness contains the last account, every
sibling that appended leaves need is on its path, so the same sibling list gives the old and the new root. The root binds
the account count, and only that count decides whether an account exists, so a witness cannot hide a recipient. The
prover derives the list of accounts from the transactions and requires equality; there is no "missing account" case
during execution.

## Execution speed

The goal was 20-50 ns a transfer. It was missed.

| Change, cumulative | Execute, ns per transfer |
|---|---|
| First version | 563, 490, 412 |
| Prefetches survive compilation | 336, 328, 343 |
| Currencies compared without `memcmp` | 234, 259, 309 |
| Prefetches issued 64 transactions at a time | 168, 132, 165 |

- GCC 12 treats a function that only prefetches as having no effect, and deleted the calls. The disassembly showed it. An
  empty `asm volatile` beside the prefetch keeps them.
- `std::array<char, 3>::operator==` calls `memcmp`, which took 21% of a profile at 1 million accounts. The likely cause is
  its 32-byte load at offset 48 of a record, which reaches into the next cache line.
- With a prefetch 12 transactions ahead, 96% of the prefetch function's samples were on the two prefetch instructions,
  which points to page walks that block retirement. A tight loop lets them overlap.

A bare loop that prefetches and increments one random cache line of the same 2.38 GiB takes 16-19 ns on this machine, and
a transfer has about 1.5 such lines. The hot sender's shuffled nonces add 56-79 ns to half of the transfers
([nonces.md](nonces.md)). So this traffic has a floor of about 60 ns here, and the rest is the finalized record and reading
168-byte transactions. At 150,000 transfers/s, execution and finalization together take under 5% of a core, so the work
stopped there.

## Open cost

`open_account` and `rotate_key` check their key with libsodium's `crypto_core_ed25519_is_valid_point`: 48-68 µs, on the
executor's thread. If they ever exceed a few thousand a second, that check, which needs no state, belongs beside the
signature check on the worker threads.
