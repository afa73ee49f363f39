# One back-off for all timeouts that end a view

## Problem

With syncs of 1 s on all producers, `f0f3f5e` finalized nothing and changed views over 40 times in 36 s. The custody timeout was a
constant 0.8 s, and each new leader dropped the blocks that it had not synced. The timeouts for lanes, ordering, proving and omitted
challenges did not grow with failed views either. The pacemaker's own two did, but only to 16 times their setting.

## Decision

All those conditions reach the pacemaker through `suspect_leader`. It now acts on a report only once it has lasted as long as the
progress timeout has grown, and doubles that timeout when the report ends a view. The first failure is detected as fast as before.
Proof of misbehavior still acts at once. The limit is 64 times the setting.

| Option, not built | Why not |
|---|---|
| An adaptive timeout in each monitor | Five states that must outlive views and epochs, and the next monitor could omit it |
| Scale by the node's own sync time | Fast holders would still replace the leader while the signers that they need are slow |
| No decay while the waits stay long | A faulty leader that inherits a long timeout could keep it, and finalize just inside it |
| No limit | After a long outage, replacing one faulty leader would take as long as the outage |

## Results

Time to the receipt of five consecutive transfers in `SlowDiskTest` (simulated; 4 producers, 4 validators):

| Slow disks | Sync | Before | After |
|---|---|---|---|
| 2 producers | 1 s | 2.1 to 4.0 s, 18 view changes | 2.0 to 2.1 s, 2 view changes |
| 4 producers | 1 s | Timeout after 20 s | 2.0 to 2.1 s, 2 view changes |
| 2 producers | 20 s | Timeout after 400 s | 40 to 60 s |
| 4 producers | 20 s | Timeout after 400 s | 40 to 80 s |
| 4 validators | 1 s | 5.0 to 6.1 s | The same |
| 4 validators | 20 s | Timeout after 400 s | 100 to 180 s |

The last row involves no reported stall, so it is the gain of the higher limit alone.

With real processes, 100 transfers a second, syncs of 1 s for 36 s and a load average near 80, one run each had a longest gap of
2.8 s with 2 slow producers, 7.9 s with 4, and 8.1 s with slow validators. The first two had about 10 view changes each.

## Costs

The timeout decays, so lasting slow disks still cause a view change every few timeouts. A second faulty leader directly after a
first is replaced 1 s later than before.
