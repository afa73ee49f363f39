# Review of the arguments for the open bugs of files, imports and clients

By a model developer who wrote none of these arguments. It read them, the tests, the SDK's matching of references, and 0.2.0's source of the random reference. It ran no old program.
[An earlier review](import-and-draft-limits.md) covers untagged keys, HTTP submissions, false statements and equal drafts.

| Argument | Check | Verdict |
|---|---|---|
| [A retry without 0.2.0's random reference](../decisions/clients/client-idempotency-keys.md#what-remains-of-nonces) cannot succeed | 0.2.0 fills all 16 bytes at random, and a caller can give any 16. The retry and another payment with that nonce have equal arguments and blocks. | **Holds.** Exit code 0 would report another's payment as the caller's. |
| [A tagged key with other fields](import-and-draft-limits.md) pays again | The chain has 16 bits of the old key, so the repeat equals a new key with that tag. | **Holds only as "no answer is right for both".** Refusing every key with a recorded tag would end the double payment, and refuse 1.5% of new keys for ever, for each 1,000 unmatched payments. That is a choice, and was not built. |
| [Unused keys read `ambiguous`](../decisions/clients/import-matching.md#keys-that-no-source-has) | The same two histories. 1 - exp(-1,000 / 65,536) is 1.5%. | **Holds.** `unused` or `cancelled` would be false for the paid key. Only a list of the old keys removes it. |
| [A token that cannot read a cosigner](../bugs/sdk/sdk-cosigner-key-unchecked.md) cannot check its key | The client has the key, and can derive the records' ids. Only access control withholds the look-up. | **Does not hold** as an impossibility. Producers could answer that look-up to a holder of the cosignature. It changes the protocol and discloses one fact, and nobody has tried it. |
| [One URL, or two liars, can omit entries that cancel out](../decisions/clients/sdk-complete-history.md) | Balances cannot show them, and an account without an entry count commits to nothing else. But the headers commit to all outcomes. | **Holds only for a token that may read just its wallet, under the current state commitment.** Any other could filter the ledger's proven stream, at the cost of all traffic. Counting from the opening would cover new wallets, and break the SDK of 0.3.0. Neither was built. |
| [A UUID paid in mixed case](../bugs/commands/uuid-case-conflict.md) conflicts, since a hash cannot be searched | A random UUID has about 12 letters, so typically 4,096 spellings, and at most 2^32. | **Does not hold.** A bounded search would find most, at thousands of hashes for each real conflict in two clients. Signing the hash of the lower case instead would make a 0.3.0 worker conflict with the very same key. Neither is small and safe, and the conflict pays nothing. |
| [Totals and split amounts equal ordinary rows](../bugs/payouts/subtotal-with-plain-recipient-paid.md) | Each row does, but the rest of the file often does not. | **Did not hold** for most variants, which are [now refused](../bugs/payouts/misread-under-own-control-values.md). The argument for the remaining five is this reviewer's own, and has no review. |
