# `audit` refused a running cluster of 0.2.0

**Found by** a model tester of the operator's tools.

**Symptom.** With four ready validators of 0.2.0, `audit` failed with `validators_unchecked`.

**Cause.** It compares headers from a node's `last_header_height` down, and the status of 0.2.0 has no such field.

**Fix.** Without that field, it starts at `finalized_height`. The fork check of `diagnose` reads the same field, and still omits such nodes.

**Test.** `test_audit_compares_a_validator_with_the_status_of_0_2_0`.
