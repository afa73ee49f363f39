# A stream's cursor skipped credits after a restore of the cluster

**Found by.** A model tester of the clients.

**Symptom.** A restore lost the block of a stored cursor. The stream accepted that cursor, and never delivered the credits that became final below it.

**Cause.** A cursor was only a position.

**Fix.** The cursor of a verified outcome ends with 8 bytes of its header's hash. The stream checks that header when it starts and before each page of outcomes, and throws
`cursor_invalid` if it was replaced. While the restored chain is lower than the cursor, a start times out.

A page of the HTTP API now has the hash prefixes of its blocks, and a `resume_cursor` of the same form, which the producer checks. The SDK uses the prefixes for
`verify: false`, and for the positions that empty pages reach. If the block of such a position is lost, it reads those heights again.

**Open.** `HEIGHT-INDEX` is the same text on both chains, so no check can refuse it on one only. `next_cursor` keeps that form, because the released schema and SDKs
refuse any other. The SDK does not check a pruned header.

**Test.** `cluster-restore.test.ts`: the cases "does not continue from a lost block", of which that with a cursor of 0.2.0 is an expected failure, and
"a running stream reads the heights again". `HttpApiTest.StreamRefusesTheCursorOfAnotherChain`.

**Cost.** Two header queries for each page with outcomes, two more fields in a page, and a header read for each of its blocks.
