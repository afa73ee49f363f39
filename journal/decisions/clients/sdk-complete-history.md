# Streams and statements of the SDK detect omissions

**Problem.** With one of five URLs omitting a credit, the SDK returned 29 of 30 credits without an error in 4 of 30 verified streams and 8 of 30 statements. A receipt proves an entry, and nothing proved the list.

| Option | Result |
|---|---|
| Each header's `outcome_count`, with a proven range of headers | Complete for the whole ledger, with one producer. It says nothing about one account. **Chosen** for that stream. |
| Sum an account's entries between two proven balances | Producers keep no old state trees, so only the latest balance has a proof, and a liar can add the omitted amount to the opening balance. It misses failures, and entries that cancel out. |
| Require equal pages from two producers | Honest pages can end at different entries, and with two URLs a liar blocks every read. |
| Take the union of two producers' proven entries | One honest producer completes any page. The second page needs receipts only if it has an entry that the first lacks. **Chosen**, together with the sums, which also work with one URL. |
| An entry count in the account's leaf | The only proof for one URL. The section is reserved, and not built. |

A stream's cursor carries the running balance, so after its first round both ends of each sum are proven. The opening balance of a first round, and both balances of a past period, need two producers that agree.

A statement is now built from the verified stream, so it has receipts, and costs what a stream costs; the README has the figures. `verify: false` keeps only the sums.

`omissions.test.ts` has six kinds of omission, with one, two and five URLs. Entries that cancel out at the only URL remain an expected failure.
