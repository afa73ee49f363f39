# The finality gap of `bench`

## Problem

`bench` reported a `finality_gap_ms_max` of 325 ms for a run with a halt of 36 s. To leave out idle time, the recorder began
each gap no earlier than the scheduled time of the transfer whose receipt ended it. After a halt, the first receipt can
belong to a recent transfer, while the old ones wait for a resend.

## Decision

A gap now begins with the oldest transfer that was waiting at its end. The recorder keeps the lowest scheduled time among
the receipts of each advance, and takes suffix minima when the run ends, so it needs no set of open transfers. Plain
intervals between heights would be simpler, but would count the idle periods of a trace.

Of the other figures, `finalized_per_second` hid a halt too: a run that gave up divided by the time of its last receipt. It
now divides by the whole run. The latencies were right, since they run from the scheduled time and count an unfinished
transfer as infinite. The stage histograms of a combined report, and a producer's `finality_latency_p99_ms`, cover only what
finished, so they cannot show a halt that lasts.

## Correction

Every gap that `bench` reported before commit `4142017` is only a lower bound. The slowest transfer of the same run is an upper bound.

| Figure | Before | Now |
|---|---|---|
| Leader killed, paused, forging, withholding | 801, 1,175, 1,058 and 1,059 ms | Worst of three: 701, 1,299, 1,008 and 1,112 ms |
| Leader withholding with a colluder | 1,444 ms | Worst of three: 2,058 ms, which misses the target of 2 s |
| Membership changes | At most 821 ms | At most 943 ms |
| Proving backlog; faulty relays | 1,056 ms; 4,393 and 8,180 ms | Removed, not measured again. The slowest transfers of the relay runs took 20.5 and 16.9 s. |
| Leader faults on the reference deployment | 1.88 s, with no stated source | Replaced by the history checker's 1.83 s |

The new runs had a later version and a load average of 65 to 81, so the differences are not the recorder's alone. The gaps of
real processes in [failures](../decisions/faults/failures.md), [graceful stop](../decisions/operations/graceful-stop.md), [joining](../decisions/membership/joining.md),
[membership change](../decisions/membership/membership-change.md) and the [baseline](baseline.md) stand as lower bounds. The simulator and the history
checker measure their gaps from reported heights, and are not affected.
