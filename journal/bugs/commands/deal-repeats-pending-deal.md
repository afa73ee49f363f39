# A draft repeated a pending deal that left a party's balance unchanged

**Found by** a model tester of the clients, who submitted a draft while the same deal, sent directly, was pending.

**Cause.** The search waited for pending blocks only if the party's balance or nonces differed in them. A cosigner that passes money on changes neither.

**Fix.** The two commands now [share a nonce](deal-identity.md). For a pending deal of an earlier version, the search waits for all executed blocks.

**Test.** `test_pending_deal_without_a_net_change_is_not_repeated`.

**Cost.** Up to one round of finality for each online command of a deal.
