# A validator that keeps all headers had a permanent gap

**Found** by a model tester of the validators. A validator with `header_retention_count = 0` was off for longer than its relays keep
headers. It then reported ready, and answered 500 `corrupt` for every skipped height, indefinitely.

**Cause.** The header repair asked only the current upstreams, which had pruned those heights. It also discarded any answer that
took over 1 s.

**Fix.** After two unanswered requests, `ProbeScheduler` subscribes to the producers and archives in turn, and keeps the link while
headers arrive. A late answer counts. While the validator knows of a gap, `/readyz` fails and the heights answer 503 `unavailable`.
The gap is not stored: after a restart, the validator is ready until a read or the scrub finds it again.

**Test.** `FullHistoryValidatorTest.FetchesTheHeadersThatItsRelaysHavePruned`.

**The checker.** The simulator's checker accepted any header gap once the chain was longer than `header_skip_lag_min`. Now a node that
has lost no data may lack only heights that it or its source pruned, or that it asked to skip while it lagged by that much.

**Cost.** One temporary fallback slot of a producer for each validator that repairs.
