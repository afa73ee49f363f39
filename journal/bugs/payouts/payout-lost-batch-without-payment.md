# After a restore, two runs pay the same rows if the second counts no payment

**Found by.** A model tester of the payouts.

**Symptom.** A run continued through a restore that lost its entry. Its repetition exited with 0, and the first run then paid rows again: 59,936 of 60,000 where the restore had also lost an earlier payout, and up to 1,046 of 2,000 where it had lost the wallet's funding.

**Cause.** The first run resends rows without verifying its entry, and the repetition takes other nonces. The [cancellation](payout-lost-batch-paid-twice.md) requires a payment that `--skip-paid` counts.

**Fix.** The restored chain may have no trace of the batch, so only the sender can detect the loss, by the [verification of each new connection](payout-entry-resent-after-restore.md).

**Test.** Failed without the fix: `test_repetition_after_the_loss_of_an_earlier_payout_pays_no_row_twice`, `test_repetition_after_the_loss_of_the_funding_pays_no_row_twice`.
