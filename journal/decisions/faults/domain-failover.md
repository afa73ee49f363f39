# Failing over from a failure domain

## Problem

At peak on the reference deployment, cutting off a domain stopped finality for 1.5 s, and the slowest transfer took 3.6 s. The guess was
that the timeouts of leases, custody and relays ran one after another. The simulator showed 112 ms and 1.2 s for the same fault.

## Trace

That run's host samples had each producer's view and heights for every 250 ms.

- The domain was believed to have no leader, but earlier faults had moved the lead there. `bench/inject_faults.py` now asks first.
- After the view change, one inherited block stayed unproven for 2.1 s. Then the proven height rose by 43 at once.
- Each proven block was final two vote rounds later, so neither the overlay nor custody took part. I did not simulate 4,000 validators.
- The admission window refused a million transactions in that run, mostly of the busiest wallet.

The simulator differed in four ways: its provers were 30% busy and survived their domain, hedges covered every transfer, clients were cut off too,
and all links failed at one instant. The cases `*_at_peak_partitioned` remove these, and reproduced 2.8 s without the leader and 3.1 s with it.
The run has no logs, so which of the first and the last cause below held that block is not known.

## Causes, and each change's gain

Slowest transfer in virtual ms, for seeds 1 to 3.

| Change | Domain without the leader | With it |
|---|---|---|
| None (`c24653e`, before the faster view change) | 1,724, 1,652, 2,803 | 2,264, 2,439, 3,116 |
| A lessee delivers a proof that the leader lacks | 1,724, 1,645, 1,659 | 2,982, 2,731, 2,268 |
| And one suspicion, and a cut-off producer refuses clients | 998, 907, 941 | 1,578, 1,541, 1,548 |

**Lost proofs.** A lessee dropped a lease if it had any proof of the range. If that proof had not reached the leader, every repeat was dropped
too, and each made another healthy lessee late. A liar could do the same on purpose. Forwarding another's range proof would be cheaper than proving
it again, but the receiver bans the sender of a proof that does not fit. The cost is that a repeat now runs until the block's proof arrives.

**One suspicion.** A fixed timeout must exceed the 100 ms between statuses, and was 500 ms. Counting the others' routine messages adapts to the load
without more heartbeats, and an own pause suspects nobody. A paused lessee's range is leased again after 43 to 124 ms over six seeds; the lease timeout is
160 ms or more. Custody and grants wait for no single holder, and a group's second relay hides a silent producer, so they do not use it. Prover takeover
keeps 500 ms, because its probe can last a minute under `stark`.

**Clients still reach a cut-off producer.** It answered their polls and stayed ready for 2 s. It now refuses after 200 ms of silence from a release quorum.
Closed links do not count: those holders have stopped, and serve nobody either. I measured this together with the suspicion.

**Inherited lateness.** Grants that a failing leader had sent to its successor, but not to their lessees, made those late. With all late, the leader leased the
window of all provers to itself, and ran it on its own sixteenth. I found this by reading, after a real run with capped links held one block for 1.3 s.
Unit tests show both faults. Eight simulated cases showed no gain beyond their noise of 250 ms.

| Smaller change | Case, seeds 1 and 2 | p99 after 5 s without and with it |
|---|---|---|
| A lasting delay degrades at 100 ms instead of 200 | A domain 100 ms farther away | 968, 1,018; 588, 614 |
| A slow producer forwards no heartbeats, so its relays dial a fallback | Throttled leader and successor | 1,103, 888; 739, 690 |
| The same | Throttled domain, which leaves each group a good relay | 691, 758; 693, 777 |

A producer that resumes after a pause or a partition serves as soon as it has caught up: within a second in the simulator, and 3.7 s after a real partition of
8 s at peak. It took about 7 s.

## The limit

Without a domain, the provers' spare capacity is about a sixth of the load. So each 100 ms in which they idle takes 0.6 s to make up, and a leader's fault
idles them for at least half a second. Fair admission puts that backlog on the busiest wallet, which sends half of the transfers and so waits twice as long.

## Real runs, and the admission window

Four runs at 150,000 a second used the [smaller deployment](../../../docs/reference/failures.md#slow-silent-and-lying-producers). Only the last was audited. In the last two,
two producers had 18 to 28% of steal time. Slowest transfer in ms:

| Fault | Window before pacing | Paced, `b56e9a0` | A draft of `574f70a` | With the allowance, `7af3ace` |
|---|---|---|---|---|
| Follower domain paused | 1,712 | 3,233 | 2,496 | 2,156 |
| Follower domain cut off | 1,502 | 4,320 | 2,312 | |
| Follower domain's links at 70 Mbit/s | 2,028 | 3,776 | 5,218 | |
| Follower domain's disks at 5 MiB/s | 1,258 | 1,220 | 1,338 | |
| Follower domain killed | | 1,572 | 1,730 | |
| Leader's domain paused | 2,817 | 4,811 | 28,291 | 1,944 |
| Leader's domain cut off | 2,907 | | 1,923 | |
| Leader's domain's links at 70 Mbit/s | 7,552 | 3,811 | 3,838 | |
| Leader's domain throttled | 5,923 | 11,530 | 5,313 | 2,412 |
| Leader's domain killed | 2,238 | 3,031 | 2,072 | |

The simulator had shown none of the window's faults, because its hosts have no noise and its blocks cost no time outside the provers.

- **A saturation never ended.** A normal proof took longer than the threshold for a queue, so each lane stayed at 1.12 sixteenths of the load. A client
  that had lost one of its four producers fell behind without bound. A saturation now ends after three target delays without the target wait. One
  was better here, but ended it in the lulls of a simulated overload: 3 of 4 seeds collapsed in the drain, against 1 of 4 with three and without the rule.
- **Service time was taken for a queue.** On slow hosts it reached the target wait, and the rate sank to 110,000 a second for 90 s with idle provers.
  The allowance of 130 ms is a constant where a measurement belongs. In the unit test's model, it lengthens the worst wait under overload from 600 to
  830 ms. Its cost in a real overload was not measured. I would try next to keep admitting the rate from before a saturation for as long as the backlog is bounded.
- **Withholders protected each other.** A client suspends its verdicts while any producer refuses as overloaded, and a withholder's lane does fill. Now only
  producers that deliver count. Measuring that against the clock gave 2.4 s instead of 3.2 for the leader's domain in the simulator, but failed two overload tests.

## Open

On [the reference deployment](../../../docs/reference/performance.md#faults-at-peak), the original fault now has a gap of 1.1 s and a slowest transfer of 2.0 s. Slow links
in the leader's domain still cost 4.2 s, which I did not trace. In the small runs, capped producers took 1 to 3 s to become degraded, and some recovered and relapsed while
the cap lasted. The leader also still orders their batches. Before any fault, p99 was 616 ms against the earlier 551; the hosts differed, and the two commits were not run alternately.
