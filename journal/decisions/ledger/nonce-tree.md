# Nonces in any order: a trie of bitmap pages

2027-01-08. This replaces the limit that [nonces.md](nonces.md) chose.

## Problem

An account held at most 1,024 ranges of used nonces. That entry assumed that clients allocate nonces densely and send them
nearly in order. One wallet whose transfers left in a slightly different order filled the list at the peak rate. Admission
sees only executed state, so transactions that fitted there were ordered, stored and proven, and then skipped. Their retries
opened more gaps, and goodput fell to a few thousand a second long after the load had ended. A shuffle within only 4,096 nonces
peaks at about 1,020 ranges.

The structure has to allow any order within 16 million nonces, keep witnesses small, cancel a range of any length in one
transaction, undo an insertion without a log, and keep the far-apart regions that wallets already use (0, 2^62 and 2^63).

## Options

Check and insert, with nonces shuffled within consecutive windows, stopped in the middle of a window. Thread CPU time, three runs,
at a load average of 90, which inflates every cache miss. The witness is for 32 transactions of that one wallet.

| Structure | Window of 4,096 | 65,536 | 16.8 million | Witness at 16.8 million |
|---|---|---|---|---|
| The sorted list without a limit | 111-112 ns | 680-690 ns | 10 µs over the first 200,000, and growing | 67 MB: all 4.2 million ranges |
| `std::map` of ranges, standing in for a Merkle search tree | 116-119 ns | 191-202 ns | 1.7-2.3 µs over the first 2 million | Not built. It would be 22 levels deep instead of 15. |
| **Trie of 512-bit pages** | 137-145 ns | 171-180 ns | 1.3-1.4 µs | 18.5 KB |
| Its witness | 0.9 KB | 5.1-5.2 KB | 18.5-18.6 KB | |
| Its rehash, for each transaction | 0.2 µs | 0.7-0.8 µs | 2.9-3.1 µs | |
| Its whole encoding | 1 KB | 11 KB | 2.8 MB | |

Rejected without a prototype:

| Option | Why not |
|---|---|
| A fixed-depth tree over a sliding window | One lost transfer pins the window, and the wallet stops 16 million nonces later. It also has only one region. |
| A sparse tree of fixed depth 55 | Every path costs 55 hashes. Path compression gives the same map at the depth of the data. |
| A search tree of ranges | Needs a shape that depends on the set alone, such as a treap with hashed priorities, and 24 times the bytes in the worst window. |

## Decisions

- **Full nodes.** A completely used aligned block is one leaf. The used prefix then takes at most 55 leaves, a cancellation at most
  110, and the tree needs no separate `next_nonce`.
- **Labels are in the parent's hash.** An omitted subtree must show its extent, so that a nonce beside it is provably unused, and its
  kind. Otherwise a witness could hide a full sibling, prevent a merge, and prove a second root for the same set.
- **The list stays for up to 32 ranges.** Stored blocks need its code anyway, stored accounts keep their hashes, and nearly all
  accounts never allocate a node. The conversion is permanent, so a prover never needs the whole tree to convert it back.
  Rollback remembers one number: the nonce that converted.
- **Copies share nodes.** The store copies an account at its first unfinalized change. That would be 2.8 MB each time.
- **A bound remains**, at 65,536 leaves. Random 64-bit nonces would otherwise grow the state by two nodes for every transfer, for ever.
  The price of any wide window is that a careless wallet can now hold about 20 MB in each store instead of 16 KB.
- **Clients still get ranges.** A proof lists 1,024 of them, as before, and names the intervals that it omits.

Branches hash 84 bytes, which takes two compressions, one at a time. Hashing a level of the trie with the multi-buffer code is the
next step if a wallet with a very wide window ever limits the commit thread.

## Limits on growth

The [second review](../../reviews/second-review.md) filled a tree with 763 cancellations of 86 leaves each. That added 55 MiB to a producer, or 880 bytes
a leaf, for each of ten wallets. Transfers with random nonces do the same with 65,536 transactions. Two limits answer it.

**Execution** skips a wide cancellation once its sender has 1,024 leaves. Of those 763, 12 now execute (`NonceGrowthTest`), and each further
transaction adds at most 4 leaves. The leaf count is in the root hash, so a prover needs nothing new. A list counts the leaves that it
would convert to, or 32 wide ranges would pass and become 2,752 leaves at once. The wallet splits a payout's gaps into aligned blocks, so
its cancellations need no exception.

**Admission** has a budget for all accounts. It is not an execution rule, so operators can raise it. It reserves leaves for admitted
transactions until they execute: otherwise each fresh wallet could send a lane's worth of random nonces before its first one counts.
Below the budget, only wide cancellations are reserved, so a transfer costs no look-up.

Rejected without a prototype:

| Option | Why not |
|---|---|
| At most 8,192 leaves for each tree | The window would be 4 million nonces. |
| Allow a wide cancellation that extends a used range | A transfer before each one makes it qualify. |
| Refuse all new pages at the budget | 16 full wallets would slow every busy wallet. The lower limit now needs about 1,000 more. |

What remains, calculated from 880 bytes a leaf and the default budget:

- **A client with many wallets** takes 880 MiB with 16 wallets, and 1.7 GiB with about 1,000 more. The lanes' contents when the budget is
  reached come on top, once: at most 4 leaves for each of 65,536 transactions in a lane. Each further wallet adds up to 260 KiB for
  each producer that it uses at the same time, since producers do not share reservations. Only registrars open wallets.
- Such a client takes the wide window from the others: they keep 1,024 leaves, or 524,288 nonces, and from twice the budget on 64 leaves.
  That lasts until it closes its gaps or the operators raise the budget.
- **A lying producer** ignores the budget. With the keys of a wallet it gets about 1,100 leaves for 12 transactions, and then 4 for each, up
  to 55 MiB for each wallet. A bound for the whole chain needs the total in the state root.
