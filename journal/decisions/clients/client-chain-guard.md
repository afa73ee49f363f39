# A client uses a connection only after it has shown the client's newest header

**Problem.** Only `payout` noticed a restore, with anchors for each connection and a limit that it raised by hand. The other commands and the library kept paying
on a chain that lacked their receipts. A generation does not help after a rollback of every disk, which declares nothing.

**Decision.** Every verified header enters a bounded sample, and is compared with it. A restore closes all connections, so the pool counts a new one only once its producer
returns the newest seen header. That gates submissions and queries in one place, and costs one query for each reconnection.

| Rejected | Why |
|---|---|
| Only `wrong_generation` | It misses an undeclared rollback, and also stops clients that lost nothing. Those just sign again. |
| Skipping the check while an older connection is open | A surviving or lying producer would hide the restore. |
| Waiting until the restored chain reaches the seen height | An idle chain needs 2 s for each lost block. Two producers whose confirmed current state is lower end the wait. |
| One such producer | A single liar could stop every client that reconnects to it first. |
| Letting unconfirmed connections raise the newest header | A second reconnection would then be checked against the new chain, and pass. |

The last common height is a lower bound: the highest sampled header that the chain still has, or the lock of the first later generation. The client cannot do better, since it
never had the other headers. A producer that has lost or pruned the header was [at first used unchecked](../../bugs/sdk/pruned-header-hid-a-restore.md).

## Statements

Producers prove only the current state, so no proof of an opening balance can be fetched later.

| Option | Result |
|---|---|
| Reading all entries from two producers | Twice the transfer, and no statement from a single archive. Not built. |
| Reading on from the period's end to the current proof | Unbounded for a treasury, and a liar can invent the rest. Not built. |
| Saving each closing proof as the next opening one (built) | Exact, but only for periods between two runs. |
| A second producer confirms both balances (built) | One small query. It catches any omission by one liar that changes the sum. |

Omissions that cancel out need a count of entries in the account, which does not exist yet.
