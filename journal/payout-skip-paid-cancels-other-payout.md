# After a restore, `--skip-paid` cancels the rows of a concurrent payout

**Found by.** A model tester of the payouts.

**Symptom.** Another file that started from the same wallet within 30 ms failed with `rows_failed` in 19 of 24 runs. No row was paid twice.

**Cause.** A regression of the [cancellation of a lost batch](payout-lost-batch-paid-twice.md): `cancel_unassigned_nonces()` sees only final entries.

**Open.** No fix was attempted. The cancellation stays, because it prevents double payments. Waiting for pending entries would only narrow the race.

**Test.** Expected to fail: `test_skip_paid_cancels_no_row_of_a_concurrent_payout`.
