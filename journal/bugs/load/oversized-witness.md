# A witness above the message limit halted the chain

Found by a model tester of the ledger, in 0.3.0.

**Symptom.** One wallet sent `salt_accounts` for 27,200 wallets with 16 signers each. Every job had about 17 MB, the transport dropped it, and the producer sent
the same bytes again for ever. No later block became final, also after a restart of all nodes.

**Cause.** The lease worker split a job by an estimate of its memory, and that estimate omitted the signers. Nothing looked at the encoded size.

**Fix.** `ProverPool::submit_job` measures the bytes that it is about to send. A job of several transactions above 8 MiB fails with `job_too_large`, and the lease worker
halves it. One transaction may fill a message; beyond that the lease fails with a logged error instead of being repeated. The estimate now only accounts for a prover's memory,
and includes the signers.

**Tests.** `JobSizeTest`. Without the fix, one job had 20,460,013 bytes, and the job that cannot be split was handed to the transport. The tester's script passes.

**Cost.** An oversized witness is encoded once for each halving. No format changes.

**Single transactions.** `LargestTransactionTest` later proved every kind on the largest accounts, under each profile, and found no fault. With the longest possible paths added, the largest job has 2.4 MB, against 16.8.
A full block is closer to its limit: a unit of weight has up to 247 bytes, and 252 would fit.
