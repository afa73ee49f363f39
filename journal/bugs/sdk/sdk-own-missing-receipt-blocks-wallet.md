# A pruned or lost receipt of the store's last payment blocked the wallet

**Found by.** A model tester of the fixes to `payout` and the SDK, as two bugs. Version 0.2.0 has neither.

**Symptom.** A restarted worker with a complete store timed out with `store_outdated` if its last payment was in a lost block, or
was pruned while one producer was stopped.

**Cause.** A process reads the receipts of its predecessor's last batch. They were optional, but only `pruned` from every producer
skipped them in time.

**Failed attempt.** Skipping the missing receipt of a nonce that the store had reserved [paid twice](sdk-pruned-receipt-hides-others.md).

**Fix.** The store saves its import progress before a call returns an outcome, so the next process needs no receipt of a finished payment.

**Test.** `missing-receipts.test.ts`: "pays with its own store after a restart".

**Cost.** One commit for each group of outcomes. A payment that was in flight when its worker died still needs its receipt.
