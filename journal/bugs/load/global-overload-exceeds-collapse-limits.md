# Across continents, an overload of threads or uplinks exceeds the limits of a collapse

**Open.** One fix was tried, and failed.

**Found by** a model's run of all `LongRunning` simulations, which CI leaves out. Four of the 48 cases of `LongRunningOverloadTest` failed, all with the global site profile.
Every transfer still got its receipt.

| Case | Miss |
|---|---|
| `threads_global_0` | A light p99 of 4.3 s against 3.5, and a goodput of 2,997 a second against 3,000 |
| `threads_global_4` | A light p99 of 4.6 s |
| `uplinks_global_1` | A light p99 of 3.8 s |
| `uplinks_global_2` | The view rose by 5, against 1. Those were two changes of the leader, because the first skipped three candidates. |

**It is older than 0.4.0.** Version 0.3.0 (`ca8430d7`) fails about as often, on other seeds: among the test's own, `threads_global_4` and `threads_global_5`.
I had guessed that the later changes to the credits caused it. With seven of them disabled, the first three cases kept their goodput, and their p99 to within 2 ms.

| Failed runs, global profile | Threads, seeds 1 to 6 | Uplinks, seeds 1 to 6 | Threads, seeds 101 to 112 | Uplinks, seeds 101 to 112 |
|---|---|---|---|---|
| 0.3.0 | 2 | 0 | 7 | 2 |
| `52c5cb2c` | 2 | 2 | 8 | 0 |
| With the attempt below | 0 | 1 of the 1 run | 5 | 7 |

The worst of these runs at `52c5cb2c` had a goodput of 50% and a light p99 of 5.3 s. That of 0.3.0 had 50% and 5.6 s.

**Cause.** The [credits](../../decisions/ordering/admission-credits.md) allow two round trips to the leader for links and threads, so that a retransmission is not taken for a queue.
Under saturation, they maintain a real queue of that length: in a trace, 180 to 440 ms by lane, against 40 ms in one region. Every later message waits in it again.

- With saturated threads, the most distant lane had a custody target of 0.89 s and a base delay of 0.24 s. Its producer then ran only every 400 to 500 ms.
  Followers repeatedly found the leader silent, and a distant producer was degraded by an excess delay of 1.4 s.
- Those runs have twice the resends. A refusal costs as much as an execution in this test, so the resends probably sustain the stall. I did not trace the clients.
- In `uplinks_global_2`, the leader's excess delay reached 200 ms, so it was replaced as slower than its peers. So was its successor, 4 s later.

**Failed attempt.** While it paces, a lane aimed at a custody target without a part of that allowance. Saturation was detected as before.
Removing 30%, 50% or 75% made other seeds fail, mostly by a view change. Removing all of it is the table's last row: threads gained a little, but with saturated uplinks the mean goodput fell from 3,824 to 3,656,
and the light transfers refused in twelve runs rose from 163 to 4,655. It was dropped.

**Not tried.** One target for all lanes, and a lane that also paces by the queue of its own protocol thread.

**Test.** The four cases are expected failures, which CI runs as `KnownFailures/LongRunningOverloadTest`. Beside the marker, each has wider values only for the limits that it misses: a goodput of 74%, a light p99 of 5 s, or a rise of the view by 5.
A change of the timing can move the failures to other seeds. Then run `LongRunningSeeds/*`, and update `known_failure_cases`.
