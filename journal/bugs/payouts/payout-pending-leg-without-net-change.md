# A continued payout missed a pending leg that a credit offset

**Found by.** A model tester of the clients.

**Symptom.** A pending exchange under another wallet's nonce credited the wallet with 100, and paid a row of 100 from it. An interrupted payout was
repeated meanwhile, and paid the row again.

**Cause.** An unchanged balance and unchanged nonces counted as nothing pending. A new batch compares again after its entry, but a continued one has no entry.

**Fix.** A continued batch waits until all executed blocks are final before it compares. A query for a wallet's pending legs was rejected: it would be one
more unproven claim, and a change of the protocol.

**Test.** `test_payout_pending_leg.py`. Four tests that continued a payout while finality was paused now pause it after the comparison. The obligation
model kills such a run after 2 s if it has sent nothing.

**Cost.** Continuing a payout takes up to one more round of finality.
