# An outage discarded the receipts of a payout

**Found by.** A model tester of the payouts.

**Symptom.** An outage without a restore reported `paid_amount` 0.00, although 1,985.41 was paid.

**Cause.** The [check for a restore](payout-running-through-restore.md) reset all rows after any error.

**Fix.** It resets them only if the chain differs, or its proofs stay below the receipts' height.

**Test.** `test_outage_without_a_restore_keeps_the_receipts` fails without the fix.
