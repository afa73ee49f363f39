# The SDK sent a deal although its search was incomplete

**Found by.** Model testers of the SDK, as the open cases of [the search](sdk-deal-search-gaps.md).

**Symptom.** A deal executed twice.

| Cause | Fix |
|---|---|
| The token covered no party, so the wallet read only its own statement. | `possible_duplicate`, with a message that names the accounts. |
| The second producer was asked only for entries after the first one's last. | Two producers list the statement independently. |
| Another wallet applied the deal while the cosigners signed. | The search is repeated after the signatures. |
| Two keys of one store searched at once. | A record binds the deal to one nonce, until a receipt shows that it did not apply. |

**Open.** Two wallets whose attempts are both in flight share no nonce and no store, and the ledger accepts equal references. Each reads exactly what it
would read without the other, so only a new ledger rule, or refusing all senders but one, can prevent that. And a statement has no proof of completeness: the
only producer that has it can omit a deal. Refusing that case would refuse each deal of a client with one URL or one archive.

**Test.** `deals.test.ts` has a case for each row, and an expected failure for each open case.

**Cost.** A second search and one more commit for each deal. With two URLs of which one is down, a deal times out unsent. A broker's or issuer's token must cover a party, or it needs `allowDuplicate`.
