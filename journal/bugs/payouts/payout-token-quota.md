# Under a quota, a payout failed on every repetition

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** With a submission quota, each run timed out with about the same count of paid rows. With a query quota, the check of
the recipients failed whatever `--timeout` was.

**Cause.** A continuation submitted the paid rows again, which used up the quota. All rows in flight shared one timeout. The debt
of one large query outlasted the query timeout of 10 s.

**Fix.** A continuation looks up the used nonces and submits only the open ones. A timeout ends the run only if no row became
final. A query that gets `quota_exceeded` is retried until the submission timeout.

**Test.** `test_payout_quota.py` and `ClientQueries.WaitsForAQuotaUntilTheSubmissionTimeout`.

**Cost.** A query under an exhausted quota fails after a minute by default, instead of 10 s.
