# A split fence exhausted the query quota after a restart

**Found by.** A model tester of the clients.

**Symptom.** After nine deals, at 10 queries a second, each restart stopped payments for about 104 s.

**Cause.** A large nonce tree splits a fence into six cancellations. [The earlier fix](sdk-fence-exhausts-quota.md) probed only the last, and each other took a page of 1,024 rows.
So did a whole fence after an unused nonce, as a killed worker leaves.

**Fix.** The receipts now bound the rows, whatever the cancellations' shape. An import first queries one nonce that the store has not assigned, and then four for each receipt that those of the previous page had.
Only queried or cancelled nonces count as imported.

**Test.** `other-senders.test.ts`: "with few queried rows for a fence". Its two cases queried 5,121 and 1,024 rows before the fix, and permit 99.

**Cost.** The import of another program's payments takes five more queries to reach full pages.
