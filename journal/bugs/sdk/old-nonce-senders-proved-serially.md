# The SDK proved the senders of old nonces one after another

**Found by** a model tester of the [fix for replayed receipts](old-lost-receipt-replayed.md), which introduced it. No release has it.

**Symptom.** Through one URL with 50 ms of latency, `getStatuses` for the old nonces of 990 senders took 62 s. Version 0.3.0 took 0.4 s.

**Cause.** The check of unlinked receipts awaited each sender's account proof before it requested the next.

**Fix.** Up to 16 proofs are requested at a time. Their deadlines share one progress, so a quota cannot time out one query while others advance.

**Test.** "the only URL proves the senders of old surviving nonces concurrently" in `rollback.test.ts` withholds each proof until all four are requested. It timed out without the fix.

**Cost.** The same call now took 11 s, on three busy cores. With a quota of 100 queries a second it took 29 s before and after, against 0.4 s in 0.3.0; one run each.
No query proves several accounts. The proofs are needed only for blocks that no header hash confirms, so a second URL avoids them.
