# A client's only producer could omit entries that cancel out

**Found by** a model tester of the clients.

**Symptom.** With one URL, a stream of an account returned 30 of its 32 entries without an error. The producer had omitted a credit and a debit of equal amounts.

**Cause.** Without an entry count, the clients compared the entries only with the balances, although the account's proof commits to more.

**Fix.** A read from block 1 to an account's proof rebuilds the account's id trie and counts its nonces from the receipts, and [compares both with the proof](../../decisions/clients/used-keys-prove-own-entries.md).
The SDK always does so. `wallet statement` and the C++ stream do so with one endpoint.

Two more gaps were in the SDK. A wallet that the genesis lacks now starts at 0, as in C++: the only URL could omit its opening and first credits, and claim their sum as the opening balance. It also could refuse the account's proof to a new stream, which then checked nothing. That refusal now fails the stream, unless the proven registry lacks the account.

**Tests.** In `omissions.test.ts`, "as the only URL does not hide entries of an account that cancel out", "the only URL hides no entry that used a nonce or an id of the account",
"the only URL hides no credit in the opening balance of a wallet that the genesis lacks" and "as the only URL does not disable a stream's checks by refusing the account's proof" failed without the fix, as did `OutcomeStreamTest.OnlyProducerCannotOmitEntriesThatCancelOut`.
`CompletenessCheckTest.WholeHistoryNeedsNoEntryCount` covers the command's check. No test gives the command a lying endpoint.

**Cost.** In the SDK, 29 µs and 370 bytes for each random key, up to 100,000 attempts. From one replica, a statement of 50,000 entries took 0.42 to 0.44 s of CPU time instead of 0.18 to 0.19, in three alternating runs,
because it now reads receipts. With one URL, a scoped token cannot stream an account whose proof would expose an unsalted one, until `salt-accounts` has run.
The stream of a placeholder then fails with `unknown_account`, where it used to be empty.

**What remains** is in the decision. "as the only URL does not hide entries that cancel out from a resumed stream" is an expected failure.
