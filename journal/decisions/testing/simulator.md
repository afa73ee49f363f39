# Deterministic simulation

> Later: The reactive adversary was [built](mutation-testing.md). [Seed ranges](../../measurements/seed-ranges.md) has the later runs.

## Problem

The promises concern interleavings: a power loss between a write and its sync, a view request that one producer sees and
the others do not. Tests with real processes reach few of them, and cannot repeat one. The nodes therefore use only
`Runtime`, and `tests/simulator` implements it from a seed.

All figures are from one shared 32-core VM with a load average of 50 to 60, so they are CPU times, not wall times.

## Decisions

**Signatures are replaced at link time.** Seeds 1 to 8, in three alternating runs, at commit `c2a464f`:

| Signatures | CPU seconds |
|---|---|
| blst and libsodium | 61.6, 51.1, 57.3 |
| Doubles | 3.1, 3.3, 3.3 |

A signer interface would do the same, but would put an insecure option into shipped code. A double that accepts
everything would hide every aggregation bug, so the BLS double is linear modulo 2^64. The cost of linking: a function
that is added to `ed25519.cpp` needs a double too, or the link fails with duplicate symbols. That happened once.

**A job's work runs atomically, after a seeded delay.** Fibers could interleave jobs at each file operation, at the cost
of a second scheduler; they were not built. Armed faults reach the states inside a job instead. The delay precedes the
work, because otherwise a write would be durable at the instant of its submission, and sending before the sync would be
invisible.

**Byzantine nodes are transport decorators.** A flag inside the node would ship faults, and a separate implementation
would drift. The price shows in `withhold-data`: the producer never proposes without custody, so the decorator builds
that proposal from observed proofs. Its first version expected the producer to answer a header request synchronously,
and so proposed nothing. "No vote for withheld data" was then trivially true. The test failed only because it also
requires that a validator received such a proposal.

**Durability is read from the disks.** The checker opens a `BlockStore` on a copy of each holder's synced data at the
first honest vote for a block. Counting attestations would be cheaper, but would trust the code under test.

**Each seed enables about a third of the fault kinds**, so that some runs repeat one fault many times.

## What it found

| Failure | Frequency | Cause |
|---|---|---|
| Unbounded message loop | 15 of the first 150 seeds | Producers that disagreed on the leader routed challenge paths to each other. It first appeared as a hung test, so the checker now bounds messages per 10 ms. |
| View change with profile `stark` | The scenario test | The timeout for "orders no blocks" ignored that slow merges lengthen the block interval. |
| A node never ready | 11 of 6,356 seeds | A producer that alone saw f + 1 view requests stayed in that view, and sent its challenge to the wrong leader. It now returns to the active view. One seed was traced; the fix cleared all 11. |
| Finality halted for good | 4 of 13,239 seeds | A validator stopped reporting its challenge once a certificate covered it. If finality then stalled, no Join covered it, so it signed none. |

One further seed was a wrong check: `overlay_full` closes an honest validator's link by design, and is now exempt. No
seed violated a safety property. After the fixes, at `c2a464f`, 5,304 seeds ran without a failure: 140,849 injected
faults, 2.9 million outcomes, and 0.46 CPU seconds a seed. 100,000 seeds would take about 13 core-hours.

## About 80,000 seeds at `7e44f0b`

31 seeds failed, all by a timeout in `finish()`. None violated a safety check.

| Seeds | Cause | Fix |
|---|---|---|
| 30 | A test behavior. The only lagging node was a non-relay with `inflate-aggregates`, which each upstream bans for 5 s at its first vote. Its header requests, 2 s apart, kept going to upstreams that ignored it: after 20 s, 27 seeds had no response at all, and none had over 4. | The behavior sends no vote while it fetches headers. |
| 1 (1052839) | A lessee discarded 174 leases of a new leader, because they arrived while it still had another fork at those heights. | Such a lease waits until its height is final or the view ends. |
| The same | The leader repeated those leases, and took the age of each undelivered one for a proving time. Each repeat so raised the timeout of the next, until it repeated one lease every 2 s, 57 s after the grant. | Only a lease that its own lessee delivered is measured. |

Each fix was applied alone to `7e44f0b`. The first cleared its 30 seeds, and either of the others cleared the last one. A
replay is weak evidence, because a fix changes the schedule, so the causes were traced with added log lines first.

For the 30 seeds, exempting Byzantine nodes from `finish()` would have loosened a check, and ignoring the forbidden votes
instead of banning their sender would have changed the product to suit an attacker. The first guess, a defect in the
header fetch, was wrong. The lock step of requests and bans did not recur in about 200 directed runs on later commits, so
the regression test asserts the behavior's timing instead. A whole-cluster scenario with `ignore-leases` did not
reproduce the rising timeout either; both lease defects have unit tests in `tests/proving`.

Reading the lease code showed that leases of blocks that are never executed stayed for ever, so one faulty leader could
fill every producer's 4,096 tasks beyond its own view. They now end with the view.

Two findings of the [history checker](history-checker.md) were fixed at the same time:

| Finding | Fix | Measured |
|---|---|---|
| Followers forwarded unordered batches every 0.3 s for as long as a view change failed | The interval is a quarter of the waiting time, from 0.3 to 10 s | 94 forwards in 30 s before, at most 10 after |
| Corruption in the outcome index stopped a running producer | The index discards itself and counts that; the history cursor sees the count, and backfills from height 1 | |

Restarting the node inside its process was the alternative for the index, but would have interrupted a leader for the
loss of derived data.

## 100,800 seeds at `a4798bc`

All passed. 97,650 ran in ranges of 1,050 on 8 cores each, about 100 s a range. Three more ranges missed a timeout of
170 s, which could have been an endless loop, so their seeds were run again one by one on a saturated machine:

| Range | Slowest seed | Finding |
|---|---|---|
| 3079800 to 3080849 | 122 CPU seconds (3080087); the next took 7 s | Slow, but it ends and passes |
| 3084000 to 3085049 | 9 s | No loop. A slow machine is the likely cause, but was not measured. |
| 3085050 to 3086099 | 7 s | The same |

Seed 3080087 has a segment size of 1 and a backlog after a halt, so the leader had about 2,000 leases of one transfer
each. Every update scans a block's leases and proofs once for each lease, which is quadratic: two `perf` samples had 67%
and 92% of the time in those scans. It was not changed, because default segments keep those lists short. Sorting both by
their first transaction would be the remedy.

## Can the checks fail?

Each rule was removed in turn, and the load, recovery and Byzantine scenario tests and seeds 1 to 200 were run.

| Removed | Scenario tests that fail | Seeds that fail | Detected as |
|---|---|---|---|
| Proof verification | 2 | 0, then 2, then 7 | A vote for an invalid proof |
| Custody verification | 1 | 2 | A vote for a block on one disk |
| Sync of the block log | 16 | 200 | Too few durable copies |
| Nonce check | 14 | 191 | Two outcomes, a wrong refusal, or an assertion |
| Sync of the voting record | 0 | 26 | A timeout only |
| Lock | 0 | 4 | A timeout only |
| Abstaining after a restart | 1 | 0 | Not as a safety violation |

The wrong guess was that comparing final headers with a replay would catch a missing proof check. No forged block became
final in 200 seeds, so nothing reached the replay. Verifying the proof at each honest vote gave 2 failing seeds, and
restarting leaders until the Byzantine producer leads gave 7.

The last three rows are the limit of these random schedules. A fork needs an equivocating leader, a precise partition and
a restart at once, and 200 seeds produced none. Those rules rest on the directed tests in `tests/consensus` and
`tests/validator`. An adversary that reacts to observed votes would be the next step.
