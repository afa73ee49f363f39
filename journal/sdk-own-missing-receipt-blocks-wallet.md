# A pruned or lost receipt of the store's last payment blocked the wallet

**Found by.** A model tester of the fixes to `payout` and the SDK, as two bugs. Version 0.2.0 has neither.

**Symptom.** A restarted worker with a complete store timed out with `store_outdated` if its last payment was in a lost block, or
was pruned while one producer was stopped.

**Cause.** A process reads the receipts of its predecessor's last batch. They were optional, but only `pruned` from every producer
skipped them in time.

**Fix.** A receipt of a nonce that the store has reserved, or of a claim, is skipped after one attempt at each producer, if two
call it too old or `unavailable`, or one does and no other answers. A nonce that the store lacks still blocks the wallet. Saving
the progress after each batch was rejected: it costs a commit, and a killed worker would still be blocked.

**Test.** `missing-receipts.test.ts`: "pays with its own store after a restart".

**Cost.** [The open case](sdk-pruned-receipt-hides-others.md) of another program's transfer with an abandoned nonce now includes a
receipt that is lost, or that only unreachable producers have.
