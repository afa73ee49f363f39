# The SDK repeated a deal that was pending

**Found by.** A model tester of the clients.

**Symptom.** With stopped provers, a deal timed out while it was pending. It was sent again with a new key, or by the other party, and both executed.

**Cause.** `DealSearch` read a statement, which lists only final blocks.

**Fix.** The search first waits until the executed blocks are final, as that of the command does. It takes the lower of two producers'
executed heights, so one of them cannot block it.

**Open.** An attempt that either producer has not executed yet is concurrent, and is still missed.

**Test.** `deals.test.ts`: "a pending deal is refused".

**Cost.** Each batch of deals takes two more account proofs and, on a busy chain, a round of finality.
