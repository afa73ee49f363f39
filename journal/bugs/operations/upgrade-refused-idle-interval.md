# A valid configuration of 0.2.0 no longer started

**Found by.** A model tester of the index and date fixes. No release had this bug.

**Symptom.** With `idle_block_interval_ms = 8000`, `--check` passed and the producer exited.

**Cause.** The first fix of the [long idle interval](long-idle-interval.md) refused it, and only at the start.

**Fix.** The producer uses 5,000 ms, and logs a warning.

**Test.** `test_long_idle_interval_is_not_a_stall`.

**Cost.** None.
