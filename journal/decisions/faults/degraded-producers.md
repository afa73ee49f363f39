# Judging producers against their peers

> Later: [Domain failover](domain-failover.md) settles three of the misses: the 7 s after a pause, the longer round trip and the relays. The later runs have [moved](../../measurements/earlier-measurements.md#slow-and-silent-producers-on-separate-machines). [Leader faults](leader-faults.md) shortens the gap, and times each duty of a leader.

## Problem

A slow producer hurt more than a dead one. Every check was a fixed timeout, so a leader that stayed just inside them was never
replaced, and a slow follower kept its clients until it was 100 blocks behind. At 150,000 transfers a second, a leader with a
capped link delayed transfers by 6 to 8 s. A leader that ran a tenth of the time raised p99 sevenfold for as long as that lasted.

## The limit

A view change needs a Join and two vote rounds, 690 ms on home links. The gap between receipts also includes up to one proposal
interval, 115 ms. So a gap of 1 s leaves about 200 ms for detecting a silent leader.

A view change delays the 0.55 s of transfers in flight by about 0.55 s each, 0.3 square seconds in all. A transfer passes the leader
about five times. So replacing it pays once the integral of its delay reaches 0.06 square seconds. A moving average over 4 s with a
limit of 15 ms does that: it acts on a growing queue in under a second, and on a delay of 40 ms in two.

## Decision

One measurement, described in [the manual](../../../docs/internals/protocol.md#slow-producers), serves the replacement of the leader, the choice of its
successor, the choice of fetch sources, and a producer's own refusal of clients. A slow leader reads the same reports, and joins the
request for the next view.

| Option, not built | Why not |
|---|---|
| Each producer judges itself | Behind a slow link everything arrives equally late, so it looks current to itself |
| Time the attestations | A leader orders only what it has received, so it attests first however slow its link is |
| Compare the leader with its own past | Overload and slow proving would end views |
| Rotate leaders on a schedule | Every rotation costs a view change, and the slow one leads again |
| f + 1 reports instead of the median | f liars and one slow observer could replace any leader |
| The leader orders only batches that a quorum has acknowledged | One more round trip for every transfer. A degraded producer stops filling its lane instead. |
| Merge the Join with the first vote round | It would save 230 ms, but changes the voting rules and their model |

## Each change's gain

`degradation_tests`, seed 1, in virtual milliseconds: longest gap / slowest transfer / p99 from 5 s after the fault. The first two columns
differ by commit `4816022` and the packing of batches; each row exercises mainly the named mechanism. The last also has client hedging,
the new lease scheduler and the overlapped first round.

| Mechanism | Fault | Before | With it | At `dd866c3` |
|---|---|---|---|---|
| Silence relative to the peers | Leader paused | 1,290 / 2,349 / 741 | 918 / 2,264 / 713 | 981 / 1,488 / 573 |
| Timeout for block data | Leader withholds | 800 / 2,618 / 709 | 753 / 2,303 / 709 | 695 / 1,687 / 601 |
| Replacement | Leader's link at 75% of its traffic | 2,601 / 6,105 / 3,759 | 672 / 1,750 / 745 | 597 / 1,525 / 584 |
| Replacement | Leader 100 ms farther away | 416 / 2,397 / 2,377 | 570 / 1,737 / 1,031 | 538 / 1,467 / 572 |
| Skipping | Leader's and successor's links at 50% | 4,144 / 11,041 / 9,041 | 1,223 / 2,242 / 707 | 1,225 / 2,146 / 582 |
| Refusing clients | A follower's link at 10% | 216 / 2,339 / 797 | 216 / 1,146 / 797 | 115 / 1,082 / 574 |
| Refusing clients | A domain's syncs take 5 s | 216 / 3,263 / 715 | 216 / 1,303 / 719 | 115 / 1,178 / 601 |

On separate machines, before, the worst second's p99 was 3.2 s with a follower's link at 60 Mbit/s, 2.0 s with its disk at 3 MiB/s,
2.8 s with a domain cut off, 2.4 s with a paused leader (gap 1.3 s), and 5.7 s with the leader's link at 90 Mbit/s (gap 3.3 s).
[Failures](../../../docs/reference/failures.md#slow-silent-and-lying-producers) has the method and the later runs. The earlier version did not pack
transactions, so the same caps were harsher for it.

A local leader that ran 10 ms of every 100 kept p99 at 1,311 ms under `f0f3f5e`, against 187 ms without the fault. Under `06c9200`
p99 returned to 194 ms, against 214 ms. The load average was above 100.

Offering 600,000 a second to a cluster that finalized 372,000 caused no view change and degraded no producer. That run was not audited.

## Wrong guesses

- **The last response is the latency.** A throttled process answers in bursts, and the last answer of a burst is the fastest. That
  leader was not replaced within 7 s. The slowest recent response counts now.
- **A silent peer need not be timed.** Real TCP over a capped link also stalls the statuses, which would erase the evidence against it.
- **At most a third can be degraded.** That holds for one instant, but the state lasts seconds, so producers that took turns could all
  have refused clients together. It now lasts only while a producer is in the slowest third.
- **Equal overload looks equal.** With all links at 90%, the fixed custody timeout ended two views, so it now grows with the round
  trip. Later the last queue to drain looked like a slow leader, so the usual latency now falls gradually.
- **The benchmark only confirms.** It found that a previous leader that still runs can finalize blocks above the next view's base,
  which stalled that view once the first round overlapped proving. It also found a client that never left a withholding domain.

## Costs and misses

- A leader that stalls for about 200 ms loses its view; before, that took 600 ms.
- A leader with a slow disk is replaced, although that gains little: with syncs of 400 ms the slowest transfer rose from 1,093 to 1,355 ms.
- A producer that resumes after a pause or a partition refuses clients for about 7 s, its catch-up included.
- A producer with 200 ms more round trip is not degraded, and its clients' p99 stays near 1 s.
- Relays stay with a degraded producer. While a link was capped, p99 stayed about 120 ms higher, probably for that reason.
- Two withholders that lead in turn without sharing data cause a gap of 3 s (measured shortly before `4816022`), because the second gets the
  [doubled timeout](../consensus/timeout-backoff.md).
- A lying leader can answer probes at once and delay only its work, up to the fixed timeouts.
