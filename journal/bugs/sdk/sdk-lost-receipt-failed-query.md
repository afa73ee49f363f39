# One failed header query let a lying URL confirm a lost receipt

**Found by** a model tester of the fixes.

**Symptom.** After a restore, one URL replayed its receipt and header, and each honest URL reset one header query. `getStatus` and `pay` returned `applied`
for a lost payment, also after the resets. A URL that answered `pruned` during the resets misled `getStatus` too.

**Cause.** The header check took one failed query for an unreachable producer, and cached the remaining claim. Stream cursors and store anchors use the same check.

**Fix.** The check is repeated while a producer whose query failed answers a registry query: up to three times within half of `attemptTimeoutMs`, and for a
receipt that precedes a recovery until `timeoutMs`, unless that producer refuses the header, as one that lags does. A claim that no other producer has checked is
provisional: its cache entry expires after a second plus four times the check's duration, and a store anchor that precedes a recovery remains to be checked.

**Failed attempt.** Three rounds for every check, followed by parent hashes, tripled the delay from a silent URL. It also timed out in `obligations.test.ts`,
probably because 32 concurrent header queries rarely all succeed when a quarter of the requests are reset.

**Open.** A receipt is still accepted while no other URL answers, or if two URLs call its height pruned and no other serves it; see [the earlier entry](sdk-lost-receipt-new-client.md).
A cursor or anchor check proceeds with one claim once every other URL has failed three queries, or one has timed out.

**Cost.** After a recovery, one of only two URLs can make new payments and calls for earlier receipts time out by withholding headers.
The fix was [incomplete](sdk-lost-receipt-hidden-recovery.md), and caused [regressions](sdk-lost-receipt-retry-regressions.md).

**Tests.** Seven tests of resets and outages in `lost-receipts.test.ts` failed without the fix.
