# Final keys timed out while finality stalled

**Found by.** A model tester of the SDK's fixes.

**Symptom.** With the provers paused and one own transfer pending, repeating a paid key with a `reference` timed out, as did a concurrent paid key without one.

**Cause.** The batch waited for the wallet's pending transfers before it read the reservations.

**Fix.** A key whose reserved nonce is final does not cause that wait, unless another transaction turns out to have consumed the nonce.

**Open.** A wallet has one active batch of reservations. If a new key with a `reference`, or another program's pending transfer, makes it wait, final keys wait too.

**Test.** `confirmations.test.ts`: "a final key returns its outcome". Its second assertion is an expected failure.
