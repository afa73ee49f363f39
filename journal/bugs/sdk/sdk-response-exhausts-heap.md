# One response exhausted the client's heap

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** An account proof with a forged nonce tree of 45 MB aborted the process.

**Cause.** Only the tree's depth was bounded, and each page became up to 256 ranges before the root was compared.

**Fix.** Nodes, pages and ranges are bounded while the tree is read. `JSON.parse` had the same weakness, so a response may have at
most 2^22 values.

**Test.** `sdk/test/responses.test.ts`: "a nonce tree is not expanded", and "a response with millions of values".

**Cost.** One more pass over each response.
