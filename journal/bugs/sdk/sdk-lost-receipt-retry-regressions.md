# Repeated header checks delayed or blocked payments after a recovery

**Found by** a model tester of the fixes. All are regressions of [the repeated header query](sdk-lost-receipt-failed-query.md).

| Symptom | Cause | Fix |
|---|---|---|
| A final payment was `unknown` if one of two URLs denied it and reset header queries. | The check of the other URL's receipt timed out, and the second status query discarded that error. | The call throws the error. |
| With four pruning producers and an archive, one producer that reset header queries blocked new payments. | No second URL could confirm the archive's header, so the check waited for the faulty one. | Open; see the failed attempt. |
| In that set-up, one paused producer delayed each payment by 4 to 8 s. | Each batch checked the provisional anchor again, and waited for `attemptTimeoutMs`. | Open; see the second failed attempt. |

**Open.** One of only two URLs that resets header queries, and answers others, makes new payments and earlier payments' statuses time out.
The client cannot distinguish that from an honest URL's resets beside a replaying one, so it returns no result instead of a possibly wrong one.
With a paused producer, a restarted wallet's first payment still waits for each header check (`silent-producer.test.ts`). It took 26 to 60 s in the pruning set-up,
and timed out with two URLs; before the repeated query, it took under 10 s and 45 to 49 s.

**Failed attempt.** If two producers had pruned the header, the result was provisional after three rounds. The next model tester then got `applied` for a lost
payment in 4 of 15 calls, with three resets at the archive. A wrong answer is worse than a timeout, so that is undone, and its case is a test.

**Second failed attempt.** The provisional anchor was checked again only once a producer whose query had failed answered a probe within 250 ms. The same tester
then had a payment repeated: the store kept a lost anchor that a lying URL had confirmed. That is undone too.

**Tests.** One for each fix in `lost-receipts.test.ts` failed without it. Each row has an expected failure for its timeout or delay.
