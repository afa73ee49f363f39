# The SDK's stream yielded nothing on a slow link

**Found by.** A model tester of the clients, on version 0.2.0.

**Symptom.** At 4 Mbit/s, an unverified stream of 10,000 outcomes timed out without one outcome.

**Cause.** A page had a fixed 10,000 outcomes, about 2.9 MB, and `attemptTimeoutMs` covers the whole download.

**Fix.** A page is halved after an attempt times out, and doubled again after a prompt answer. Statements, statuses and the import of a
store had fixed pages too, and use the same rule.

**Test.** "streams, statements and statuses shrink their pages" in `sdk/test/responses.test.ts`.

**Cost.** A few smaller pages after a producer has hung.
