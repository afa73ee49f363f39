# Reservations

2027-01-10. A payout through a partner bank needs funds that nothing else can spend until the bank reports. Clients could imitate that only with an
escrow wallet, whose key holder can keep the money. [The rules](../../../docs/internals/ledger.md#reservations) are elsewhere; these are the choices.
Only the chosen options were built.

## What a resolution names

| Option | Consequence |
|---|---|
| Only the reservation's id | The recipient and the amount come from the state. Witness accounts, the index, statements, entry counts and both other verifiers derive them from the transaction alone, so all would change. |
| **All terms, 67 bytes** | The state only tests membership. A receipt says offline what was voided. A resolver needs the terms, which its statement has. |

The expiry time is not among the terms. With an absolute time, a repeated `create --valid-for` would be an `idempotency_conflict`; so a reserve has a
duration, and the trie's leaf has the time.

## Where open reservations are

| Option | Consequence |
|---|---|
| A list in the account | A treasury's witness grows with its open reservations |
| Marks in the id trie, and a total | No new structure, but a snapshot lacks the terms. After pruning or a lost block, nobody could expire them. |
| **A trie of their own, with the terms in snapshots** | About 300 bytes in each of a holder's two stores (calculated). The limit of 65,536 keeps an account within one snapshot record. |

The trie has no path compression, and witnesses always show single leaves. A hidden subtree then never moves, whatever a segment inserts and erases.

Each resolution also uses an id of the payer. That gives "who resolved it, with a receipt" from the existing look-up, in every client. Three ids in one slot tell
a late resolver which one won. Their digest covers the resolver: otherwise anybody could name itself in invented terms, and read the state of a guessed key from the outcome.

## Expiry

Treating a reservation as gone once a timestamp passes it needs no transaction. But timestamps can fall, so the funds could be spent and the reservation then be
capturable again. An expiry is therefore a transaction. It has the payer as its sender and no key check, and never fails, so a stranger can consume nothing with it.
The leader submits it, because a payer that has lost its key, or its interest, would not.

On a local cluster, 15,000 reservations that expired together were all final after 3.2 s, with exactly 15,000 further transactions.

The first version refused an early expiry as `not_authorized`, which promises that those bytes never execute. Writing the history checker's rule showed that.

## Memory

Each open reservation costs memory on every holder for up to a year, for one minor unit. `reservation_budget` bounds that as the nonce budget does, with the same gap: a lying producer ignores it.

## Cost for other wallets

A spare bit of the record, outside the leaf, says whether an account has reservations. No leaf, proof, witness or snapshot of another account changes by a byte.

`ledger_benchmark`, 1 million accounts, blocks of 7,500, against `9eb61c31`. Instructions are from callgrind. Times are the median and range of seven alternating runs at a load average of 35.

| For each transfer | Before | First version | Now |
|---|---|---|---|
| Instructions of the whole benchmark with its set-up, nonces | 10,161 | 10,597 | 10,256 |
| Instructions to execute, nonces | 1,095 | 1,146 | 1,081 |
| Instructions to execute, consecutive ids | 2,389 | 2,454 | 2,389 |
| Execute, nonces, ns | 172 (166-186) | | 176 (173-188) |
| Commit, nonces, ns | 716 (676-749) | | 728 (701-763) |
| Execute, ids, ns | 775 (719-815) | | 798 (741-816) |
| Commit, ids, ns | 2,943 (2,788-3,037) | | 2,863 (2,718-3,051) |

- About 200 of the first version's instructions were not in the rules. Four more kinds exhausted GCC's inlining budget in `transaction_format.cpp`, so each field of a transfer called `memcpy`.
- The tests of the kind cost about 50 in an execution. One range test of the variant's index in their place changed nothing, and was removed.
- Comparing currencies without a loop saves about 65, which offsets those tests; it does not remove them.
