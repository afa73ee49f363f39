# One transfer with a very high nonce disabled the SDK for a wallet

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** A lying producer made `proofledger transfer` use nonce 2^62 - 1. The SDK then cancelled all its claim nonces.

**Cause.** The SDK paid above the highest used nonce, and checked a claim's range only after sending it.

**Fix.** It claims the next window above the claimed ones that has room, and ignores used nonces elsewhere. A claim that would
leave fewer than 2^32 windows is refused before it is signed. A cancellation is final, so a wallet on which 0.2.0 has already done
this stays unusable for the SDK.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "after another sender has used the last nonce", and "a store whose next nonce
is too high". "has cancelled all its claim nonces" is an expected failure: a second range of claim nonces would not fence the
workers of 0.2.0, which know only the first.

**Cost.** None.
