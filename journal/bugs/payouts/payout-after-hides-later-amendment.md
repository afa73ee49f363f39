# `--after` hid a later amendment of an older payout

**Found by.** A model tester of the fixes to `payout` and the SDK.

**Symptom.** After `suppliers`, `2027-01` and an amendment of `suppliers` with a new invoice, `2027-02 --after 2027-01` paid that
invoice again.

**Cause.** Batches were ordered by their payout's first entry.

**Fix.** An older payout's batches after the predecessor's first entry are compared too. The refusal is `payout_similar`: with
`payout_repeated`, a retry of December after January would leave no command that pays February. `--skip-paid` does not count them.

**Test.** `test_predecessor_does_not_hide_a_later_amendment_of_an_older_payout`.

**Cost.** After such a late retry, the next period needs `--allow-repeats` once.
