# A repeated batch starved under a query quota

**Found by.** A model tester of the SDK's fixes. The [fix for slow uplinks](sdk-batch-on-slow-uplink.md) caused it, so no release has it.

**Symptom.** With 10 queries a second, a batch of 30,000 paid and 2,000 new rows timed out in three attempts, and so did an unrelated payment.

**Cause.** Paid rows were looked up in pages of 1,024. A producer serves such a page and then refuses the token for 100 s, including the account proofs of new payments.

**Fix.** Pages are sequential, start at 8 rows and double, so the first refusal comes while the excess is small. After a refusal, the wallet gets receipts for one
`timeoutMs` by submitting a cancellation of the used nonce. That cannot execute, asks no cosigner and costs no query quota.

**Test.** `batch-progress.test.ts`: "is resumed under a quota of 10 queries a second". It timed out before the fix.

**Cost.** Seven more round trips before pages reach their full size. Under a query quota, a repeated row uses the signer and the submission quota, as in 0.2.0.
An import still reads pages of 1,024 receipts, and waits for the quota.
