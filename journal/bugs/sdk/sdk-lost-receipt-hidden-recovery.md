# One reset at each honest URL hid a recovery from a new client

**Found by** a model tester of the fixes.

**Symptom.** After a restore, one URL replayed its old responses, and each honest URL reset its first request. `getStatus` and `pay` returned `applied`
with nothing debited. So did `getStatus` after one header query reset, if the honest URLs answered in 1.1 s.

**Cause.** [The earlier fix](sdk-lost-receipt-failed-query.md) repeated only header queries. The query for a second producer's proof, which shows the recovery,
was tried once. The reachability probe before a repetition had a timeout of 1 s.

**Fix.** After a connection failure, the query for the second proof has up to three rounds within half of `attemptTimeoutMs`, as the header query has.
Within that limit, the probe has `attemptTimeoutMs`.

**Open.** A URL that resets three requests, refuses one or times out counts as unavailable, and the receipt is accepted if all others do.
Waiting for them would stop every client that reaches only one producer.

**Tests.** In `lost-receipts.test.ts`, the tests of two resets and of a slow honest URL failed without the fix. That of three resets is an expected failure.
