# A large batch made no progress on a slow uplink

**Found by.** A model tester of the clients.

**Symptom.** Behind 2 Mbit/s, three calls of `payBatch` with 15,000 rows returned 2,240, 0 and 64 final rows. Calls of 500 rows all succeeded.

**Cause.** Up to 8 submissions of 2,048 rows shared the link, and each had 4 s, upload included. All timed out, and were repeated at the same size.
A repeated call also uploaded its final rows again, which used the link and the token's submission quota.

**Fix.** A submission that times out lowers the row limit to a quarter, down to 32 rows, and an answer raises it. A key whose nonce is used in a verified
account is looked up instead of being signed and sent.

**Test.** `sdk/test/cluster/slow-link.test.ts`. Its 4,096 rows at 1 Mbit/s were not final after 300 s, and now take about 35 s.
The mock of "if every producer denies a payment that it made" in `lying-producer.test.ts` now denies look-ups too, since the repeated call otherwise finds the receipt.

**Cost.** A silent producer shrinks the next few submissions too. A repeated key uses the query quota.
