# `transfer` still reported `rejected` for an applied payment

**Found by** a model tester of the clients and connectors, on real processes, before release 0.4.0.

**Symptom.** A transfer went through replicas, and was executed. The producers restarted within a second, and the token was revoked during that outage. The command said `rejected`, and the payment became final afterwards: 6 of 6 transfers.
Without the revocation, it said `timeout`.

**Cause.** The [first fix](rejected-after-token-ended.md) counted only unanswered attempts as possibly accepted. A node also answers an accepted transaction with a retryable refusal, as a replica does when its holders' links break.
That came before the client's hedge, and every later attempt was refused at once, so none was unanswered.

**Fix.** Two `unauthenticated` refusals end a submission as `rejected` only if no attempt was unanswered or had a retryable refusal.

**Test.** `ClientRefusals.ReportsAnUnknownOutcomeIfTheTokenEndsAfterARetryableRefusal` failed for all five reasons without the fix.

**Cost.** A transaction that no node had accepted can end as `timeout` too. Its retry then fails with `unauthenticated`.
