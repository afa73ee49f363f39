# A drafted cancellation succeeded if the key had paid, and failed if it was cancelled

**Found by** a model tester of the clients and connectors, by reading, and then on real processes, before release 0.4.0.

**Symptom.** A wallet with signers and no hot key cancels only with `wallet cancel --draft`. If the key paid between the signing and `transaction submit`, that command exited with 0. If the cancellation applied, it exited with 1, and said "had no effect".
A script that pays by other means after a successful cancellation would have paid exactly the paid obligations again.

**Cause.** `report_payment` took the key's state `applied` for the success of every operation. The existing test compared only the outcome.

**Fix.** A cancellation succeeds only with the state `cancelled`. A paid key fails with `idempotency_key_used`, as in `wallet cancel`. If a failure took the drafted attempt, the error is `attempt_not_open`, and says to draft again; it used to advise `--retry-failed`.

**Test.** `test_drafted_cancellation_succeeds_only_if_the_key_never_pays` failed for all three states without the fix.

**Elsewhere.** `abort` has no draft. `wallet cancel`, `payout --cancel-missing` and the SDK's `cancelKey` check or return the state themselves.

**Cost.** A script that expected exit code 1 for such a cancellation now gets 0.
