# An account's used nonces and ids prove its own entries

**Problem.** One producer could [omit entries that cancel out](../../bugs/sdk/only-url-omits-cancelling-entries.md), unless the wallet had enabled its entry count. The state commitment must not change.

**Observation.** Entries that move money and sum to 0 include a debit. A debit uses a nonce or an attempt of the debited account: as its sender, as a cosigner with an id, or by the resolution id of a capture.
The account's leaf commits to all of them. So if the receipts reproduce its nonces and the root of its ids, no such debit is missing, and the balances then show that no credit is.

| Evidence | Verdict |
|---|---|
| The id trie and the number of nonces, from the whole history | **Built.** It needs no further request in the SDK, and no change of a node. |
| The same between two proofs | The later root follows from the earlier one only with the trie's paths at the earlier height, which producers do not keep. Removing the ids from the later trie needs the contents of hidden siblings, since two leaves can merge. |
| The whole history before each period or resumed stream | Sound. At the measured 0.10 to 0.53 ms an entry, each start would take 100 to 530 s for a million earlier entries, and need an archive. Not built: the entry count gives more at no such cost. |
| Each header's `outcome_count` | It needs every outcome of the ledger, which a scoped token must not read |
| A proof for each block | The outcome tree is ordered by execution, so no short proof shows that a block lacks an account |

A sweep over five test clusters read the whole history of 71 wallets through one URL, with imports, deals, reservations, expiries, aborts and cancellations. None was refused.

## What remains

**Indistinguishable, for a client that sees only its account.** In history A, the account receives 1 and then cosigns a debit of 1 without an id. In history B, the same blocks have two other transactions.
Its leaf is equal in both, and the sibling hashes and outcome roots are opaque. So the liar's answer in A has the form of the honest answer in B. The same holds for entries that others cause
and that move no money, such as a freeze with its unfreeze, or a failed deal that it cosigned.

**Possible, at the cost above:** a period, a resumed stream, and the ids of an account with over 100,000 attempts. The opening balance of a wallet of the genesis has no proof, so a producer can also
move an omitted credit into it.
