# The SDK repeated a deal that was pending

**Found by.** A model tester of the clients.

**Symptom.** With stopped provers, a deal timed out while it was pending. It was sent again with a new key, or by the other party, and both executed.

**Cause.** `DealSearch` read a statement, which lists only final blocks.

**Fix.** The search first waits until the executed blocks are final, as that of the command does. It takes the lower of two producers'
executed heights, so one of them cannot block it.

**Open.** An attempt that either producer has not executed yet is concurrent, and is still missed.

**Test.** `deals.test.ts`: "a pending deal is refused".

**Cost.** Each batch of deals takes two more account proofs and, on a busy chain, a round of finality.

**Side effect.** A model tester of the SDK found that the wait holds a first attempt unsent behind an unrelated pending block. A second attempt
50 ms after finality resumed repeated the deal in 3 of 10 runs, and in none without the wait. Such concurrent attempts remain a known issue.
