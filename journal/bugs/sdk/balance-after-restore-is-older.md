# After a lossy restore, `prove_balance()` returned an older balance

**Found by** a model tester of the clients.

**Symptom.** One Python client proved 1,003,000.00 at height 33, and then 1,000,000.00 at height 4, without an error.

**Cause.** After a mismatch the C++ client drops its minimum height, so that it can locate the loss. Each caller had to call `check_chain()`, and this one did not.

**Fix.** `Client` itself fails account proofs, look-ups, id proofs and statuses with `chain_mismatch`. The registry and headers stay readable, since locating the loss needs them.

**Test.** `ChainCheckTest.ReadsOfTheStateFailOnceAVerifiedBlockIsLost`.

**Cost.** One more hand-off to the protocol thread for each such read. A program that read the new chain with a stopped client needs a new client.
