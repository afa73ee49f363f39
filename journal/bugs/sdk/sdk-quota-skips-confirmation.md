# A quota refusal let one lying producer cause a double payment

**Found by.** A model tester of the SDK's fixes.

**Symptom.** After one page of 10,000 outcomes, an honest producer refused the token. The other URL replayed an old account, and the wallet paid a final INV-7 again.

**Cause.** A confirmation abandoned a single refusing producer after 1 s, but a page counts as up to 101 queries.

**Fix.** A client with a token waits for the quota until `timeoutMs`, and then throws.

**Cost.** If no other URL confirms, [false refusals](sdk-false-quota-refusals.md) block such a client.

**Test.** `confirmations.test.ts`: "a replayed account hides no transfer".
