# Admission took slow syncs for a queue

**Found by** a model tester of regressions. With one of five producers down and another's syncs at 400 ms, the cluster refused 200 transfers a second as `overloaded`. Version 0.2.1 had not.

**Cause.** A trace of the credits showed three.

- The load before a stall was measured as half its value. The queue lengthens the meter's history, but the older completions had been dropped. So the lane was limited at once, and a limited lane's constant delay counts as a queue.
- A slow disk completes all arrivals of one sync together, so the oldest waits for two. The target allowed that only for the own disk, and up to 160 ms.
- A delay that pacing did not shorten was noticed only if the rate halved within 140 ms, which is less than one sync.

**Fix.** The earlier rate covers only the retained completions. The target allows twice the span of a group, up to twice the base delay. Three groups with a constant delay of over twice the target raise the base delay.

**Measurements.** Refusals in 30 simulated seconds, one seed each, with syncs that vary by 10%. Each row adds to the one before.

| Change | 200/s, 400 ms | 200/s, 1 s | 1,000/s, 150 ms | 1,000/s, 400 ms | 1,000/s, 1 s |
|---|---|---|---|---|---|
| A first allowance for groups | 2,906 | 12,914 | 422 | 11 | 16,842 |
| The earlier rate | 407 | 26 | 422 | 12 | 33,662 |
| The full allowance, and no revert for one missed group | 0 | 26 | 0 | 12 | 42,126 |
| Three groups raise the base delay | 0 | 0 | 0 | 12 | 4,581 |

I had guessed that the allowance alone would do. It is capped by the base delay, which never rose.

**Test.** `SlowDiskThatCustodyNeedsCausesNoRefusal` was an expected failure. The tester's script passes.

**Cost.** Behind a slow disk, a real overload may queue for two more syncs. After a stall at a low rate, more of the earlier load is admitted. The simulated overloads keep their limits.

**Still open.** From 500 transfers a second, the onset refuses up to 15 with syncs of 700 ms or less, and hundreds or thousands with syncs of 1 s. `VerySlowDiskCausesNoRefusalAtAHigherRate` is expected to fail.
Only a holder can tell its sync's latency from its queue at once, by timing a small write. That needs a field in its status, and was not built.
