# One HTTP 101 response blocked a wallet

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** The request never settled, and every later payment of the wallet timed out.

**Cause.** Node emits only `close` for an upgrade without a listener, and the timer then destroyed a request that was already
closed.

**Fix.** `close` fails the attempt.

**Test.** `sdk/test/responses.test.ts`: "a response that switches protocols".

**Cost.** None.
