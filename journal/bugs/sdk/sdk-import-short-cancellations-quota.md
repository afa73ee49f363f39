# Short cancellations exhausted a query quota during an import

**Found by** a model tester of the fixes.

**Symptom.** After 100 transfers that each preceded a cancellation of 32 nonces, a new store's first payment failed with `timeout` at 5 and 8 queries a second.

**Cause.** A regression of [an earlier fix](sdk-import-request-per-cancellation.md): its pages queried every cancelled nonce, and the quota counts rows.

**Fix.** Only cancellations of at most 10 nonces enlarge a page. That payment takes 41 s and 26 s again.

**Cost.** A cancellation of 11 to 32 nonces can take one request again.

**Test.** `other-senders.test.ts`: "with few queried rows for 100 cancellations of 32 nonces". It queried 3,237 rows before the fix, and permits 999.

**Open.** 100 cancellations of 10 nonces still cost 1,090 rows for 200 receipts; "with few queried rows for 100 cancellations of 10 nonces" is the expected failure.
With 300 at 5 queries a second, the first payment fails after 60 s, as it did before the earlier fix.
