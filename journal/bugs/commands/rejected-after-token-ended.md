# `transfer` reported `rejected` for an applied payment

**Found by** a model tester of the clients and connectors.

**Symptom.** The token was revoked between the submission and the receipt. The command said that the producers refused the payment, which the ledger applied.

**Cause.** The revocation closed the link, the client resent the transaction, and two `unauthenticated` refusals of the copies ended it as `rejected`.

**Fix.** If an earlier attempt has no answer, those refusals end it as `timed_out`, and the message names them. Commands, payouts and Python derive their result from that status.
`forbidden` stays `rejected`: a token's scope does not shrink, so the earlier attempt was refused too.

**Test.** `ClientRefusals.ReportsAnUnknownOutcomeIfTheTokenEndsAfterAnAttempt`.

**Cost.** The error code is then `timeout`, and only the retry fails with `unauthenticated`.
