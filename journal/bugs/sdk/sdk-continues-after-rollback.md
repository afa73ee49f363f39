# After a rollback, the SDK kept paying on the new chain, or only timed out

**Found by** a model tester of recorded histories.

**Symptom.** A client that had verified a lost block continued if its producer was briefly below that height. If the lost block had the later view, each call timed out and no producer was alerted.

**Cause.** The server checked `known_block` before a read waited for the current state, and the SDK had no other check without a generation. It also took the chain with the lower view for the lost one.

**Fix.** `HttpExchange` checks `known_block` again before each response and each batch of events. The SDK confirms its head [by header hashes](../../decisions/clients/current-chain-by-hash.md) against each fresh head, unless two producers have accepted it as `known_block`.

**Tests.** `HttpHistoryTest.KnownBlockIsCheckedAfterTheReadBarrier`; in `rollback.test.ts`, "a client stops although its lost block has the later view, or its URL ignores the known block",
"no URL can replay a lost receipt to a new client" and "two nodes that have missed the rollback do not confirm each other's lost header".

**Cost.** One header read for each request with `known_block`, and the queries that the decision lists.
