# Streams and statements of the SDK detect omissions

**Problem.** With one of five URLs omitting a credit, the SDK returned 29 of 30 credits without an error in 4 of 30 verified streams and 8 of 30 statements. A receipt proves an entry, and nothing proved the list.

| Option | Result |
|---|---|
| Each header's `outcome_count`, with a proven range of headers | Complete for the whole ledger, with one producer. It says nothing about one account. **Chosen** for that stream. |
| Sum an account's entries between two proven balances | Producers keep no old state trees, so only the latest balance has a proof, and a liar can add the omitted amount to the opening balance. It misses failures, and entries that cancel out. |
| Require equal pages from two producers | Honest pages can end at different entries, and with two URLs a liar blocks every read. |
| Take the union of two producers' proven entries | One honest producer completes any page. The second page needs receipts only if it has an entry that the first lacks. **Chosen**, together with the sums, which also work with one URL. |
| An entry count in the account's leaf | The only proof for one URL. **Built** later, for wallets that opt in. |

A stream's cursor carries the running balance, so after its first round both ends of each sum are proven. The opening balance of a first round, and both balances of a past period, need two producers that agree.

A statement is now built from the verified stream, so it has receipts, and costs what a stream costs; the README has the figures. `verify: false` keeps only the sums.

## One available URL

The second page was skipped after `attemptTimeoutMs`, or at once if the other URLs had pruned the range, and the result looked the same.

| Option | Verdict |
|---|---|
| Fail without a second page | **Chosen** for two or more URLs, unless the entry count covers the range |
| Fail with one configured URL too | It breaks every such program, whose caller has chosen whom to ask. The result has `completeness: "unconfirmed"` instead. |
| Filter the whole ledger's proven stream | Complete with one URL, but a scoped token cannot read it, and it costs every other wallet's traffic |
| Derive a past balance from the latest proof and the entries since | Alone it proves nothing: an omitted later entry shifts the balance. With the entry count it does, if the entries before the range are read too, back to `enable_entry_count`. **Chosen** for one URL, up to 100,000 entries on each side. |

A test of the count found three ways around it: a refusal of the account's proof, a summary with other heights than the query's, and cursors that never got a count. A refusal now fails a stream that knows its
balance, the heights are checked, and a cursor has a count of 0 too, or one that is counted back from the round's proof.

## Counting from the opening

Starting every new wallet's entry count at its opening would protect a client with one URL by default. It was not built, because the SDK of 0.3.0 counts only from `enable_entry_count`: by its code, it would compute 0 for such a wallet,
and fail a stream that includes the opening with `history_incomplete`. Wallets of the genesis and of earlier versions would still have no count. [The used nonces and ids](used-keys-prove-own-entries.md) now cover a read of the whole history.
