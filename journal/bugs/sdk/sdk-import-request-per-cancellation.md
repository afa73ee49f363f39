# An import sent one request for each cancellation

**Found by.** A model tester of the fixes.

**Symptom.** A new store needed 503 requests for 500 transfers that each preceded a cancellation of ten nonces.

**Cause.** [A page grew with its count of receipts](sdk-split-fence-exhausts-quota.md). Its four rows fell in one cancellation, so it never grew.

**Fix.** A cancellation of at most 32 nonces counts as one receipt for each. That history now takes 12 requests.

**Test.** `other-senders.test.ts`: "with few requests for a history of 100 short cancellations". It sent 101 before the fix, and permits 19.

**Cost.** A short cancellation can add 128 rows to the next page. Longer ones can still take a request each, which saves their rows under a quota.
Those rows [caused timeouts](sdk-import-short-cancellations-quota.md), so the limit is now 10 nonces.
