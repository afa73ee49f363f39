# A payment with a reference delays those without

**Found by.** A model tester of the SDK's fixes.

**Symptom.** With finality every 35 s and a reference in every tenth payment, 10 of 40 timed out.

**Cause.** They share [one batch of reservations](sdk-final-key-waits.md), which waits for the pending transfers.

**Fix.** None yet. The wait must move out of the batch.

**Test.** `confirmations.test.ts`: the last assertion of "a final key returns its outcome" is an expected failure.
