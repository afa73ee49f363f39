# A silent cosigner blocked plain payments

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** Four exchanges whose cosigner did not answer delayed `pay` until they timed out.

**Cause.** Each held one of the four signing slots.

**Fix.** Cosignatures are collected before the slot is taken, with a timeout for each transaction.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "while the cosigner of five exchanges is silent".

**Cost.** The wallet no longer limits concurrent calls of a cosigner.
