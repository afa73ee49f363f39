# One transfer with a very high nonce disabled the SDK for a wallet

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** A lying producer made `proofledger transfer` use nonce 2^62 - 1. The SDK then cancelled all its claim nonces.

**Cause.** The SDK paid above the highest used nonce, and checked a claim's range only after sending it.

**Fix.** It claims the next window above the claimed ones that has room, and ignores used nonces elsewhere. A claim that would
leave fewer than 2^32 windows is refused before it is signed.

A cancellation is final, so a wallet on which 0.2.0 had done this first stayed unusable. A second range of claim nonces for the same windows
was rejected, because it would not order them after the claims of 0.2.0. Instead, the sequence now continues for 2^32 windows above nonce 2^62.
They are above every window of 0.2.0, so the usual fence covers those, and above the next nonce that 0.2.0 left in the store.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "after another sender has used the last nonce", "a store whose next nonce
is too high", and "has cancelled all its claim nonces".

**Cost.** None.
