# An amendment paid an invoice that its predecessor had paid since

**Found by.** A model tester of the clients, with random sequences of payouts.

**Symptom.** An invoice failed in week 1, was carried over to week 2, and failed again. `--retry-failed` of week 1 paid it, and `--amend --after week-1`
of week 2 paid it again. A later amendment of week 1, or a transfer that its `--skip-paid` counted, was hidden too.

**Cause.** The late payments were those of payouts older than the predecessor. The predecessor's own later batches were in no compared set.

**Fix.** `--after` covers only the batches that the predecessor had when this payout started. Its later ones are late payments.

**Test.** `test_amendment_does_not_repeat_a_later_retry_of_its_predecessor` and `test_amendment_does_not_repeat_a_transfer_that_its_predecessor_counted_later`
fail without the fix. The rule has no mutation, since the mutation runner has no cluster tests.

**Cost.** Adding a February salary needs `--allow-repeats` if January's was retried after February started.
