# A look-up asked to resubmit a void governance change

**Found by** a model developer's review of [a failed history](../testing/checker-excused-refusals-before-a-generation.md).

**Symptom.** A restore lost a membership change. Its look-up answered `unknown` with `resubmit: true`, and the resubmission got the permanent `not_authorized`.

**Cause.** The flag said only that the nonce is unused.

**Fix.** If a row of `/v1/transactions/status` or `/v1/payments/status` names a governance change, `resubmit` is false once the final state has passed its epoch or sequence, or if its first signature is not for the current generation.
Execution needs every signature to verify, so one check suffices, not the 64 that the earlier entry feared. The status stays, because released clients parse it. A stale read makes no such claim.

**Tests.** `VoidChangeTest`, and `test_restore_locks_no_funds_and_revives_no_authority`, whose assertion was an expected failure. The history checker accepts the flag only for a change that is not ordered later.

**Cost.** One signature verification on a worker for each such row.

**What remains.** A look-up without the operation cannot tell the change from a lost transfer with the same nonce, which must be resubmitted. Nor does a look-up name a generation, so the resubmission of a lost transaction
of format 2 gets `wrong_generation`, and its sender signs again. In both cases the flag rightly says that the nonce is unused.
