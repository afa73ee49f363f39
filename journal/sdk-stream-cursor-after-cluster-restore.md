# A stream's cursor skipped credits after a restore of the cluster

**Found by.** A model tester of the clients.

**Symptom.** A restore lost the block of a stored cursor. The stream accepted that cursor, and never delivered the credits that became final below it.

**Cause.** A cursor was only a position.

**Fix.** The cursor of a verified outcome ends with 8 bytes of its header's hash. The stream checks that header when it starts and before each page of outcomes, and throws
`cursor_invalid` if it was replaced. While the restored chain is lower than the cursor, a start times out.

**Open.** A cursor of the HTTP API, of `verify: false` or of an earlier version names no block. A pruned header is not checked.
By reading, a stream that runs through the restore also skips outcomes if only its empty pages covered the lost blocks.

**Test.** `cluster-restore.test.ts`: "a stream does not continue", and an expected failure without verification. The tester's script now ends with `cursor_invalid`.

**Cost.** Two header queries for each page. The HTTP API accepts such a cursor only without its last part.
