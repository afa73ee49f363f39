# A validator that keeps all headers had a permanent gap

**Found** by a model tester of the validators. A validator with `header_retention_count = 0` was off for longer than its relays keep
headers. It then reported ready, and answered 500 `corrupt` for every skipped height, indefinitely.

**Cause.** The header repair asked only the current upstreams, which had pruned those heights. It also discarded any answer that
took over 1 s.

**Fix.** After two unanswered requests, `ProbeScheduler` subscribes to the producers and archives in turn, and keeps the link while
headers arrive. A late answer counts. While the validator knows of a gap, `/readyz` fails and the heights answer 503 `unavailable`.

**After a restart.** The gap is not stored, so a restarted validator was ready until a read or the scrub found it again. That was suspected from
reading, and shows once 1,024 headers follow the gap, because a start reads that many. Such a validator now reads the last header of each
segment at its start. `KnowsAnOldGapAfterARestart` failed before. A hole inside a segment whose end is present is still left to the scrub.

**Test.** `FullHistoryValidatorTest.FetchesTheHeadersThatItsRelaysHavePruned`.

**The checker.** The simulator's checker accepted any header gap once the chain was longer than `header_skip_lag_min`. Now a node that
has lost no data may lack only heights that it or its source pruned, or that it asked to skip while it lagged by that much.

**Cost.** One temporary fallback slot of a producer for each validator that repairs.
