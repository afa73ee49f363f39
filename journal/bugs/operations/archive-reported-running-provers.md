# An archive reported running provers as down

**Found by.** A model tester of the index and date fixes. No release had this bug.

**Symptom.** With all producers stopped, `diagnose` listed every prover under `provers_down`.

**Cause.** An archive reports the provers that half of the live producers miss, which held for none out of none.

**Fix.** At least one producer must report the prover.

**Test.** `test_archive_without_live_producers_reports_no_prover`.

**Cost.** Without a live producer, a stopped prover is not named.
