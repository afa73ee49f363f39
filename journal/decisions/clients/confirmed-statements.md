# A statement needs two producers

**Problem.** `wallet statement` read its entries from one producer, and compared only the two balances with others. A liar could omit a failure, or entries that cancel out.
The entry count exposes that only for wallets that have enabled it, and only between two saved proofs.

The options were compared by argument.

| Option | Result |
|---|---|
| The union of two producers' entries, with a receipt for each, as in the SDK | It needs a second query with receipts for each page, and leaves an entry's time and currencies unchecked. |
| Read the whole statement twice, and compare digests | After a difference, rows that were already written must be discarded. |
| **A page counts once two producers have sent it alike** | Chosen. The page of a fixed range is deterministic, so one honest sender makes it complete. The dispatcher's rule for negative answers already has the failover and the archives. |

Each page is downloaded twice. With one liar, a third producer decides; with only two that differ, the result is `answer_unconfirmed`. Two liars that agree defeat the union too,
but here they can also invent entries that leave the balances unchanged.

A range whose end is not final yet ends at each producer's own height, so honest pages differ. The client then repeats the query up to the lower of two heights, if that is no lower than a header which it has verified.
