# Signers, hot keys and key recovery

2027-01-10. One key could spend a whole treasury, and a lost key locked a wallet for ever. [The rules](../../../docs/internals/ledger.md#signers-and-recovery) are elsewhere;
these are the choices. Only the chosen options were built.

## How several signers consent

| Option | Consequence |
|---|---|
| A list of keys and signatures in the authorization, which format 2 had reserved | Each signature covers all keys, so the first approver of a payout must know the second, and who submits. |
| Approvals as transactions, which the ledger stores until the payment | Unbounded state. To approve a file at once, each row needs a Merkle path, and so a new field anyway. |
| An allowance for the hot key, of the file's total | One signature for each approver, but it binds no recipient. |
| A threshold signature | The ledger is unchanged, but the approvers need two interactive rounds. |
| A kind that wraps another | `Transaction` keeps its size, but every reader of `kind`, a recipient's included, would miss these payments. |
| **An extension that covers the terms and no key** | Approvers are independent. A row costs 94 bytes in an approval file, and 109 bytes and a signature check in the ledger (calculated). |

An approval has its own expiry time, which bounds the transaction's. Otherwise two approvers would have to agree on a millisecond. A signer or the hot key must still sign last:
if approvals alone sufficed, a relay could replace a cosignature and so make the attempt fail.

## The hot key is the account's key

So every existing client pays with it unchanged, and a transfer's key check gains one bit test. `set_signers` always names that key. With a separate kind for the hot key,
removing the signers would have revived whichever old key the account still had.

A sliding window needs the times of all payments. Fixed periods need 16 bytes, and allow twice the limit around a boundary.

## Recovery

- A request records its generation. A restore can lose the owner's cancellation and keep the request, whose delay has passed by the time the chain resumes.
- Completion is a transaction that repeats the key, so the accounts and the effect of every outcome still follow from the transaction alone.
- Completion removes the signers, because a wallet that has lost them has no other way out. The price is that a recovery account outranks them after its delay.
- An opening with a recovery account is a kind of its own. Another field would have enlarged `Operation` by 8 bytes for every transfer.

## State

A bit of the account's record says whether a sparse table has its controls. The table keeps a finalized copy only for accounts with unfinalized changes, and snapshots read it
account by account. Copying a whole table when a snapshot starts, as for reservations, would stall a producer on which millions of wallets have a recovery account.

## Cost for other wallets

No leaf, proof, witness or snapshot of another account changes by a byte, and its record keeps its 32 bytes. A `Transaction` and an `Account` in flight each gain one pointer.

`ledger_benchmark --benchmark_filter='measure_pipeline/1000000/7500/0/|measure_segment_replay'` against `19a870a9`, on an idle 32-core AMD EPYC: the median and range of five alternating runs.
Each median is within the earlier range.

| | Before | After |
|---|---|---|
| Execute, ns for each transfer | 176 (172-202) | 176 (172-189) |
| Commit, ns for each transfer | 993 (948-1,049) | 982 (932-1,068) |
| Replay a segment, µs | 414 (320-478) | 337 (326-341) |
| State of 1 million accounts, GiB | 0.119 | 0.119 |
