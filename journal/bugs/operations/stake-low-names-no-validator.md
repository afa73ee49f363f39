# `diagnose` reported `stake_low` and named no validator

**Found by** a model tester of the operator's tools, once, just after a validator joined.

**Symptom.** The finding said `Missing: .`

**Cause.** The stake comes from `/v1/status`, and the names from a later request for `/v1/absent-members`. A vote can arrive between them.
A proxy that returns one outdated status gives the same message.

**Fix.** Unless the online and the absent stake add up to the total, `diagnose` repeats both requests, at most twice. The list is still empty if the second request fails each time.

**Test.** `test_diagnosis_discards_a_stake_that_contradicts_the_absent_members`.
