# A producer could replay a receipt that an undeclared rollback had lost

**Found by** model testers of the clients, and kept as two expected failures.

**Symptom.** After a rollback of every disk, the SDK's only URL reported a lost payment as `applied` once its block was over 128 blocks old. Any one producer could do the same to a new C++ client, at any age.

**Cause.** Such a rollback voids no certificate. The SDK [links no older block](../../decisions/clients/current-chain-by-hash.md) through one URL, and the C++ client compared header hashes only after a generation.

**Fix in the SDK.** The current state replaces the link. If no hash confirms the receipt of a repeated key, the wallet looks the key up with an id proof, as every status of a key already did. For the status of a nonce,
it reads the sender's proof. A receipt whose key or nonce is unused there is rejected.

**Fix in C++.** The receipt of a submission or of a `LookupQuery` waits for the header of up to three other producers if it is not above the client's first head. It is discarded if they have only another header.
New payments are above that head, and look-ups of ids already have an id proof. The waiting receipts of one producer share their header queries.

**Tests.** "the only URL cannot replay a lost receipt that is over 128 blocks old" and "the only URL cannot answer a repeated key with a lost receipt that is over 128 blocks old" in `rollback.test.ts`
failed without the fix. `DeclaredLossTest.NewClientTakesNoLostReceiptBeforeTheDeclaration` was an expected failure, and now also covers a submission.

**Cost.** With one URL, the SDK sends one more status query for up to 1,024 repeated old keys, and one account query for each sender of old nonces, [16 at a time](old-nonce-senders-proved-serially.md).
A scoped token therefore reads an old nonce's status through one URL only once `salt-accounts` has run, if version 0.1 created the accounts. In C++, an old receipt takes one more round trip, and
`attempt_timeout` if the other producers are connected but silent. No format changed.

| What remains | Why |
|---|---|
| `confirmReceipt`, a cursor or an entry of a stream, with one URL: "the only URL cannot confirm a lost receipt that is over 128 blocks old" | A recipient's token cannot read the sender's state, and a link takes up to 1.7 million headers for each day |
| The key or nonce was used again after the rollback | The state shows that it is used, and not by which transaction. The SDK can report the lost one. |
| The C++ client with one endpoint: `DeclaredLossTest.OnlyProducerReplaysNoLostReceiptBeforeTheDeclaration` | It has no second header. The SDK's check of the state was not ported. |
| A C++ client that connects while the chain is lower than the lost block | That receipt is above its first head, like the receipt of a new payment |

Holders could sign the hash of a requested height with their [read certificate](../../decisions/clients/read-challenges.md), which would end all but the last. That changes the members' protocol, and was not built.
