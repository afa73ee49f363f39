# After a restore, a resolver captured a reservation whose void or expiry was lost

**Found by** the model developer of [the fix that caused it](lost-capture-expires.md), before release 0.4.0.

**Symptom.** The payer had seen its funds released. During the suspension, the resolver captured them, also long after the expiry time.

**Cause.** No reservation expires during a suspension, and any capture executed.

**Fix.** A capture or void then [needs governance's approval](../../decisions/ledger/approvals-during-a-suspension.md).

**Tests.** `ResolverCannotCaptureWhatALostBlockReleased` was an expected failure. `test_restore_procedure.py` tries the capture on real processes. The model fails as `reservation_late_resolver`.

**Cost.** An honest resolver needs the approval too. After the resumption, a reservation whose void nobody repeated can be captured until its expiry time.
