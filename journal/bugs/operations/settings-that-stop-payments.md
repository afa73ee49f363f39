# Accepted settings stopped all payments

**Found by** a model tester of other ledgers' incidents. The values were `leader_timeout_ms` 0 and 50, `progress_timeout_ms` 0, and `subscription_count_max` 0 and 1.

**Cause.** The keys had no range.

**Elsewhere.** Each numeric key of `[producer]`, `[ingress]` and `[consensus]` except the thread counts was set to 0, 1 and a very large value, on a cluster of four validators that then made three
transfers. That also failed with `block_interval_ms` and `proposal_interval_min_ms` of a day, the latter of 5,000, and `relay_uplink_kbit_s` 0 and 1.

**Fix.** Those six keys have ranges. Each limit is a value that passed on loopback, or is stricter than one. A real network needs higher timeouts, and combinations of extremes were not tried.

**Test.** `test_lowest_limits_are_refused_or_work`.
