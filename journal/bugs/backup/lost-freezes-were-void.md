# Frozen wallets and revoked keys paid after a restore

**Found by** a model tester that followed up leads, in 0.3.0. The [first fix](restore-revives-authority.md) was only a procedure.

**Symptom.** Directly after a recovery, a wallet whose freeze was lost paid, and so did a revoked hot key. A transfer of format 1 that had been refused for good paid an invoice twice.

**Cause.** The chain resumed payments before anybody could repeat the lost changes.

**Fix.** The generation [suspends payments](../../decisions/ledger/suspended-payments.md) until governance resumes them.

**Tests.** `LostFreezeHoldsUntilItIsRepeated` and `PermanentlyRefusedFormat1TransferNeverPays` were expected failures. `test_restore_procedure.py` follows the procedure without a lock-out, and one random simulation in four has a suspension.

**Cost.** Payments wait for one more governance signature, unless the recovery has `--allow-payments`.

**Open.** Whoever had a replaced key could rotate it before its owner, until [governance had to approve](replaced-key-takes-over-its-wallet.md). A change that nobody repeats stays lost.
