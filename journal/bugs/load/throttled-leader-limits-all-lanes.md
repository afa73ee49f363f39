# A leader with a slow commit thread limited the whole cluster

**Found by** reading the code. A simulation reproduced it: with a leader that commits 1,000 transfers a second and followers that commit 6,000, the cluster finalized 1,000 of 2,000 for as long as the load lasted.

**Cause.** Nothing finalizes before the leader has committed it, so all producers finalize together, and none measures an excess delay. Backpressure keeps the backlog under the 100 blocks at which a leader yields.

**Fix.** A status has the utilization of the sender's commit thread, averaged over 1 s. A producer at 90% or more does not lead while two-thirds of the candidates serve at 50% or less.

The backlogs that statuses already have would not do: at the leader's rate, followers that are only a little faster have none either, so a uniform overload would rotate the views.

**Test.** `LeaderWhoseCommitsLimitAllLanesIsReplaced`; the view did not change without the fix.

**On real processes.** Four producers had a core each and random keys, in a build that also logged the utilizations four times a second. Each row ran once, without an audit.

| Limit | Offered a second | Highest utilization | Samples in which the rule held | View changes |
|---|---|---|---|---|
| The cores, at about 29,000 a second | 24,000 to 42,000, for 75 s | 94% | 0 of 1,539 | 0 |
| All commit threads, at about 2,300 | 1,000 to 3,400, for 75 s | 100%, and 90% or more in half of the samples | 0 of 1,326 | 0 |
| Only the leader's commit thread | 3,400, for 30 s | 100%, against 4% | From the load's fifth second on | 1; the p99 was then 137 ms |

To slow a commit thread, `strace` delayed each of its page reads by 400 µs, with `id_cache_mib = 0`. Lowering its priority never saturated it. With equal threads, the widest gap was 82% against 49% or less, so the margin is not large.
With saturated cores, single producers briefly found the leader silent six times, which changed no view.

**Cost.** A status has one byte more. A leader that is under 1.8 times as slow as the others stays, and so does one that lies about its utilization.
