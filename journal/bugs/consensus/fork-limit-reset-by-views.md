# Each view renewed a leader's allowance of abandoned forks

**Found by** a model's review of the [limit on forks](../../decisions/faults/abandoned-forks.md). In the simulator, with a limit of 64 KiB, a holder stored another 622 KB in the same leader's next view.

**Cause.** The fork meter restarted with each view.

**Fix.** Each leader has its own sum, which outlives its views. It includes the blocks that a successor drops. Every finalized block reduces all sums, so an honest leader's
vanishes once its dropped transactions are ordered again. A leader starts at zero after f views without finality, which f faulty leaders in a row cannot arrange for one of them.

**Failed attempt.** A sum was cleared only after a whole rotation without finality. With all four leaders above the limit, a transfer got no receipt in 10 s, because
the delay of each further view change doubles.

**Cost.** If honest leaders exceed the limit, up to f views in a row can fail for it, and one more that only finalizes its predecessor's blocks. The sums are not stored, and forks are still not compacted.

**Tests.** `AbandonedForkTest.LimitHoldsAcrossTheViewsOfOneLeader` failed before, and `ChainContinuesAfterEveryLeaderHasExceededTheLimit` with the first attempt.
