# `diagnose` said `healthy` with an unready holder

**Found.** A model tester of the operator's tools throttled a holder until it failed `/readyz`. An archive's diagnosis also
omitted a stopped prover.

**Cause.** The diagnosis looked only at claims of history, and an archive has no links to provers.

**Fix.** Heartbeats carry readiness and absent provers. `holders_unready` names holders from those and from the fetched statuses.
The alert is `HolderUnready`.

**Test.** `test_unready_holder_is_named`, `test_archive_reports_a_stopped_prover` and `monitoring/alerts_test.yml`.

**Cost.** Two more fields in `HolderStatus`.
