# A seed's backlog took over 60 s to drain under a tail limit of 100

**Found by** a run of fresh simulator seeds: at `bd38c9e0`, 930078 timed out with 154 of 3,103 submissions unresolved.

**Cause.** It is the known slow [drain under a small tail limit](../../reviews/softened-fault-tests-reviewed.md#the-drain-under-a-small-tail-limit).
The seed draws `unproven_transfers_max` = 100, global sites, 1% packet loss and links of 10 Mbit/s. Its faults leave 3,008 submissions unresolved.
Finality then takes about 1.5 s, and about 50 submissions a second get their receipts, without a stall.

| Temporary change at `bd38c9e0` | Backlog drained after | Remaining checks |
|---|---|---|
| A longer wait | 62 to 64 s | Pass |
| No packet loss between sites | Under 60 s | Pass |
| `unproven_transfers_max` = 5,000,000 | Under 6 s | Pass |

**Not fixed.** It takes faster finality or exceeding the configured limit. The harness keeps its timeout and its settings, so such seeds still fail.

**Test.** `SmallTailLimitTest.BacklogOfAHaltDrainsWithinAMinute` is the expected failure.
