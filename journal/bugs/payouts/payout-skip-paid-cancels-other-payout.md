# After a restore, `--skip-paid` cancels the rows of a concurrent payout

**Found by.** A model tester of the payouts.

**Symptom.** Another file that started from the same wallet within 30 ms failed with `rows_failed` in 19 of 24 runs. No row was paid twice.

**Cause.** A regression of the [cancellation of a lost batch](payout-lost-batch-paid-twice.md): `cancel_unassigned_nonces()` sees only final entries.

**Fix.** The cancellation is deleted. The [verification of each new connection](payout-entry-resent-after-restore.md) prevents the double payments instead.

**Test.** Failed without the fix: `test_skip_paid_cancels_no_row_of_a_concurrent_payout`.
