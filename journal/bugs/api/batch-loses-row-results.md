# An executed batch could get no row results

A model tester of the API fixes noticed it in the documentation.

**Cause.** The limits on a response's size and memory replaced the whole response by 422 or `overloaded`.

**Fix.** A batch keeps the receipts that fit. The other final rows get a retryable `not_ready`, and resubmitting them returns theirs.

**Test.** `test_rows_that_repeat_a_large_transaction` covers the size limit. The memory limit has no test of its own.

**Cost.** An oversized response is sized again after each halving of its receipts.
