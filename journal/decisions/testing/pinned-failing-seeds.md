# Expected failures start at a failing seed

**Problem.** Three expected failures searched up to 200 seeds, so they were `LongRunning`, and CI never ran them. A fourth case of that matrix failed without a marker.

**Options.** One fixed seed is cheapest, but any change of the timing can make it pass, and the test then claims that the bug is fixed. A search from seed 1 took 33 s for the stalls, and 98 s for limited links.

**Decision.** Each search starts at a seed that fails today, and continues if that seed passes. A change of the timing then costs time, and not a false result.

| Test | First seed | Miss |
|---|---|---|
| `LongStallsCauseNoRefusalWithAnySeed` | Offset 8 | 1 refusal |
| `MissedPeakTargetTest`, `limit-links` | 10 | 1,218 ms against 1,200 |
| `ProversMeetTheGoalsWithOtherSeeds` | Offset 1 | A p99 of 673 ms after the drain, against 650 |
| `ThrottledDomainTest` | Offset 0 | 2,141 ms against 2,000 |

The third also ran 19 seeds with saturated disks, and passed on any one miss. `DisksAreTheLimit` already searches those.
