# A definite refusal had the status `timeout`

- **Found by:** a model tester of upgrades.
- **How it showed:** `transfer --json` failed with `possible_duplicate` and the status `timeout`, which tells a script to retry.
- **Cause:** An error before any submission left the default status of an empty `SubmissionResult`.
- **Fix:** The commands derive the status from the error, and only a retryable code gives `timeout`.
- **Test:** `a key that only a lost store had is not paid again` in the SDK's cluster tests asserts the command's status.
- **Cost:** None.
