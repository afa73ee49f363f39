# A long idle interval looked like a stall

**Found.** A model tester of incidents set `idle_block_interval_ms` to 30 minutes. `diagnose` said `stalled`, and `cluster up`
timed out.

**Cause.** Both, and the stall alert, take new blocks as the evidence that the ledger works.

**Fix.** A producer refuses an interval above 5,000 ms. Allowing for the interval was rejected: a halted ledger would be `healthy`
for 30 minutes.

**Test.** `test_idle_interval_that_would_look_like_a_stall_is_refused` and `test_longest_idle_interval_is_not_a_stall`. The set-up
of the original script is now refused.

**Cost.** A configuration with a longer interval must be edited before the upgrade.
