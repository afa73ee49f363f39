# The SDK repeated another program's pending transfer

**Found by.** A model tester of the clients.

**Symptom.** With the provers paused, another program's INV-7 was pending at all producers. The SDK's equal payment applied too: 25.00 for 12.50.

**Cause.** The wallet waited only for pending nonces that it had not allocated, that were among the account's first 1,024 ranges, and that both producers listed.

**Fix.** The nonces now decide only whether to wait: one producer's claim or any omitted range suffices. The wait is for the executed height, as that of a deal is,
and a third producer decides if two disagree about it. Allocated nonces are exempt only if each request of the batch has the default reference or `allowDuplicate`.

**Cost.** A batch with the caller's references waits for the wallet's own pending transfers, so it reserves at most 2,048 rows in each round of finality.

**Two URLs.** If one denies the block, nothing distinguishes that from the other inventing one, and waiting for its height would let one producer stop the wallet. So that wait also ends
once a new final block is dated a second after the call: it follows each block that was executed before. An idle chain has a block every 2 s.
If the client's clock is over a second behind, or a faulty leader postdates a block, the wait can end at a final block below the pending one.

**Test.** `pending-transfers.test.ts`. "If one of two producers denies its block" failed without that wait. `pending-blocks.test.ts` has an expected failure for the clock.
