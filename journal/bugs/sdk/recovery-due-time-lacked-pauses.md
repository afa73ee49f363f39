# The SDK's due time of a key recovery preceded its request

**Found by** a model tester of rules version 4, before its release, with [the same bug in the command](../ledger/recovery-due-time-precedes-the-request.md).

**Symptom.** After a pause of a day, `getAccount` gave a `recovery.request.due_time_ms` that was a day early. In 0.3.0 that field was a date.

**Cause.** The SDK copied the proof's field, which is now in active time.

**Fix.** `getAccount` returns the timestamp of the request's verified header, plus the delay, plus the margin if the epoch names release 0.4 or later. `proof` keeps the ledger's value.
The status' `recovery_time_offset_ms` would also cover later pauses, but no proof does: one lying producer could postpone the date, and the owner would cancel too late.

**Test.** "a key recovery's due time includes a pause before the request, and the margin" in `sdk/test/cluster/controls.test.ts`. It also asserts that the proof's field, which the SDK used to return, is a day earlier.

**Cost.** One header query for an account with a pending request. A pause after the request postpones the completion beyond the date, which stays a lower bound.

## Pauses after the request

The test above was later run without the fix, and failed by a day.

The objection to `recovery_time_offset_ms` holds for one producer only: the lower of two claims is not above the honest one. With several URLs, `getAccount` now adds that, unless the headers give a later date.
It covers later pauses, and needs no old header. "and includes a pause after the request, which one of two URLs cannot overstate" failed without it.

It costs two status requests for an account with a pending request, and `attemptTimeoutMs` if no two URLs answer. The date is then the earlier one, as with one URL, where
"and includes a pause after the request with one URL" is an expected failure. A proof would need the block's descriptor, which only a token for all accounts can read.
