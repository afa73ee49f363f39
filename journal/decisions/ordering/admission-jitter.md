# Admission: jitter is not a queue

2027-01-10. It amends the [credits](admission-credits.md).

## Problem

On 16 producers whose shared hosts had up to 60% steal time, the credits refused 403,000 of 4.5 million transfers at 150,000 a second, with provers 62% busy. At
600,000 a second and 20 µs of proving they refused 3 million, with producers 47% and provers 14% busy.

A stage's target is its lowest delay plus a constant. A block waits for the slowest of about twelve hosts, so stalls raise its mean delay far above the lowest one.
The lane then takes its own rate for the capacity and lowers it, which does not shorten a stall.

`JitterTest` reproduces it: 8 producers and their provers are descheduled for up to half of the time, at 6% of the provers' capacity. Stalls of up to 30 ms
caused no refusal. Longer ones are needed for the real hosts' p99 of ordering, 160 to 310 ms.

## Options

A saturated resource completes its work at a steady rate, whereas a stalled host completes nothing and then a burst. Each option adds a multiple of some measure of
that to the stage's target, up to `queue_delay_max_ms`.

| Measure | Result |
|---|---|
| The largest recent fall of the delay | The end of an overload's first queue counted as jitter and allowed a longer one. With saturated uplinks, one seed of six collapsed: a light p99 of 4.3 s instead of 1.2. |
| The mean of the falls, with outliers clipped | No collapse, but the falls that pacing causes still fed back: a lower capacity kept too long a queue, and saturated disks had a light p99 of 1,472 ms instead of 683. |
| **The same, counting only what the stage completed above its mean rate, and not the disk's group commits** | The four overloads of `OverloadTest` keep their light p99 within 10 ms. |
| Probing for a higher rate | Not built. The lanes would have to probe together, and a rate over one second is as noisy as the probe is large. |

Transfers refused of 22,800, and the p99 in ms. The earlier rule and the run without pacing have one seed, and the chosen one six.

| Longest stall | Earlier rule | Chosen | Without pacing |
|---|---|---|---|
| 150 ms | 120; 1,045 | 0 to 6; 887 to 986 | 0; 975 |
| 200 ms | 976; 1,340 | 0 to 61; 893 to 1,489 | 0; 1,178 |

Unused credits also last longer by that allowance, since a stalled producer gets its requests in a burst. The row for 200 ms was measured without that.

With provers that are also over half busy, stalls of 100 ms make proving itself fall behind, with or without pacing. No admission rule helps there.

## Failed lanes

During a stall the lanes' recent counts do not change, so the producers of a lost site kept their shares, while their clients moved to the others and resent their
unanswered transfers. A lane that does not respond now has no share, and its earlier load of three times `queue_delay_max_ms` is granted once for the resends.

## The start of pacing

With stalls of 150 ms, some seeds still refused a few transfers. I guessed that a producer's own stall made its waiting transactions look overdue, but leaving that time out changed nothing.
A trace of the credits showed that lanes ran out of them only in the first half second of a period of pacing, for two reasons.

- Pacing started without credits, just when the requests that the stall had held up arrived. It now starts with those of the jitter allowance.
- After an idle start, the jitter was 0 until a stall had ended. It now starts at 50 ms, with the weight of two samples.

| Variant | Seeds that refuse | Transfers refused, of 22,800 |
|---|---|---|
| Before | 4 of 12 | 4 to 24 |
| Initial credits, on those four seeds | 1 of 4 | 4 |
| Also the initial jitter | 1 of 30, ten of them new | 10 |

An initial jitter before the first completion let an overload from idle build twice the backlog, which `OverloadIsThrottledBeforeItsFirstBlockCompletes` caught. Letting heavy senders wait
for the first second of any pacing was not built: their clients would resend elsewhere after 400 ms, in the worst second of a real overload.

## Still missed

One seed in 30 still refuses. On real hosts with 40% of steal time, three producers made 58% of the refusals at 150,000 a second, before this change. A lane cannot tell its own host's lag from a queue.

On the real hosts, a later run at 600,000 a second had 1,092 refusals and a p99 of 743 ms, against 3 million and 14 s. Those hosts had less steal time, so the run does not isolate this change.

## Later refusals

At four times the test's rate, with stalls of 200 ms, 5 of 9 seeds refused 35 to 140 of 91,200 transfers. In the three traced runs, a lane lacked credits for 150 to 200 ms, within a second of the step from idle.
The refusals were the early ones, of transactions that would *probably* time out.

| Variant | Seeds that refuse | Cost in `OverloadTest` |
|---|---|---|
| Credits for the deficit against the earlier rate, which do not expire during a stall | 4 of 9 | With the next two: a light p99 of up to 1.56 s with saturated threads, and up to 12% less goodput with saturated uplinks |
| A paced lane may also always have 96 unproven transactions | Not measured alone | |
| No early refusal until a transaction has timed out | 1 of 12 | About 10% more resends with saturated threads |
| The same, but only while the queue moves, which `SenderFairnessTest` requires; on a later commit | 4 of 9 | Not measured |

None was adopted. The third is the most promising, but changes when a heavy sender is first refused, from 150 to 300 ms.

A later variant refused nothing early while a partner had under 64 waiting. Seed offset 16 then refused 2 instead of 3, so those do time out, and it was dropped too. The test's search now starts at that offset.
