# `receipt verify` exited with 0 for a payment that had failed

- **Found by:** a model's list of unsafe defaults in the documents.
- **How it showed:** A payer can make a transfer fail on purpose. Its receipt has the expected recipient and amount, and `receipt verify FILE && ship` shipped.
- **Cause:** The exit code said only that the receipt is authentic, as the manual stated.
- **Fix:** It is 0 only for `applied` and `unchanged`, like that of `transfer`. An authentic failure or cancellation keeps its whole output, with `status: final`. An option was rejected, since the unsafe reading would stay the default.
- **Test:** `test_insufficient_funds_is_a_final_outcome_with_a_receipt`.
- **Cost:** A script that verifies failures or cancellations must read `status` instead of the exit code. Python's `verify_receipt` returns the outcome, as before.
