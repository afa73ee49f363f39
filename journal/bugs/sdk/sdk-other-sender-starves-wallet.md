# Another sender starved the SDK

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** Beside a program that pays with the lowest unused nonce, most payments timed out.

**Cause.** After each conflict the wallet reserved that same nonce, and lost the race again.

**Fix.** From the second lost nonce on it skips 16, 64 and up to 4,096 nonces. It still pays only in its own window, and imports
the skipped nonces once they are used, so the fencing holds.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "while another sender wins every race".

**Cost.** A gap, which the other sender fills or the next fence cancels.
