# `token_not_received` ended webhooks and streams

- **Found by:** a model tester of the clients.
- **How it showed:** The documents call that code retryable, but `webhook deliver` exited and Python had `is_transient=False`. A payment's `timeout` had it too.
- **Cause:** The streams and the audit each kept a list of codes, and Python's payment results used neither.
- **Fix:** `retryable` is a column of `error_codes.txt`. CMake compiles it into `is_transient_error`, which all of them call. A following audit still stops at `answer_invalid`, as before.
- **Test:** `TransientErrorTest`; `test_failure_and_timeout_are_results`.
- **Cost:** An edit of an `error_codes.txt` runs CMake again.
