# A producer with a stalled index was ready

**Found by.** A model tester of the core, on version 0.2.0.

**Symptom.** While syncs in `index/` hung, recent look-ups and all statements got `index_lagging`, but `/readyz` was 200.

**Cause.** Readiness counted a live block as indexed once it was queued.

**Fix.** The indexed height must reach the height that was final 5 to 6 s earlier.

**Test.** `test_producer_with_a_stalled_index_is_not_ready`. The tester's script passes.

**Cost.** A producer whose index lags by more than that is not ready. It keeps serving.
