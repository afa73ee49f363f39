# A sort key that read the clock crashed the leader

**Symptom.** In `test_sharding`, the only producer with a prover died with a segmentation fault within seconds of the load, in three runs of four.

**Cause.** `ProverPool::plan_jobs` sorted jobs by their prover's estimated start delay, which falls as time passes. Two jobs of one prover then each compared
below the other, and the sort's unguarded insertion ran off the front of the vector. The simulator's clock stands still within a callback, so no simulation could show it.

**Fix.** The keys are computed before the sort. I found no other sort whose key reads the clock.
