# A wallet paid below its `firstNonce`

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** With `firstNonce: 1000n` a key was paid with nonce 1, and a second store with the same option paid it again.

**Cause.** Imports and fences began at `firstNonce`, but allocation did not.

**Fix.** Allocation begins there too, and no request is signed below it. A value that is negative, or so high that its claim would
use up the windows, is refused.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a wallet pays from firstNonce on".

**Cost.** None.
