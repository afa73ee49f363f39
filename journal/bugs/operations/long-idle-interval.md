# A long idle interval looked like a stall

**Found.** A model tester of incidents set `idle_block_interval_ms` to 30 minutes. `diagnose` said `stalled`, and `cluster up`
timed out.

**Cause.** Both, and the stall alert, take new blocks as the evidence that the ledger works.

**Fix.** A producer lowers an interval above 5,000 ms to that, and logs a warning. Allowing for the interval was rejected: a halted
ledger would be `healthy` for 30 minutes. Refusing it [broke upgrades](upgrade-refused-idle-interval.md).

**Test.** `test_long_idle_interval_is_not_a_stall`.

**Cost.** An idle ledger stores a block at least every 5 s.
