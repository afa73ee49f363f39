# Telling distance from delay

2027-01-09.

## Problem

Timeouts were constants for sites 20 ms apart, and a producer was slow if it was slower than the cluster. Between continents:

- A healthy site that was 250 ms from three others stayed degraded.
- View 1 timed out at every launch, and clients hedged most transfers that took over 1 s.
- A holder waited for two round trips before it asked for a batch that could not arrive.

Nearby too, the clients of a paused site waited 500 to 750 ms before they resent.

## Decision

`RoundTripEstimator` keeps, for one link, the minimum of the last 30 to 60 s and TCP's smoothed bound. Holders feed it with their probes, and clients
with their status polls. The minimum is distance, and the rest is a queue.

| Option, not built | Why not |
|---|---|
| Distances in the membership | They go stale, and need a governance change for each new route |
| The minimum since the start | A longer route would degrade a site for ever |
| No limit on the minimum | A full queue that lasts for a minute would count as distance |
| Allow each peer its own variation | A throttled peer would raise its own allowance |
| Hedge at a percentile of the receipts' latency | Hedged attempts give no sample, so a light client would never learn a latency above its timeout |

## Each change's gain

`proofledger-deployment-benchmark --validators 40 --scale 64 --seconds 5 --warm-up-seconds 2`, with relays and no aggregators. Each row switches off one change
in one build. Seeds 11, 12 and 13 were not used for tuning. Times are virtual milliseconds.

| Change | Case | Without | With |
|---|---|---|---|
| Progress timeout of 500 ms and eight round trips | Global launch: first working view | 2, 2, 2 | 1, 1, 1 |
| Hedge after 750 ms and eight round trips | Global: resends, of 1,050,000 | 285,000, 410,000, 409,000 | 256, 64, 64 |
| | Slowest transfer | 1,290, 1,375, 1,407 | 1,352, 1,449, 1,439 |
| A client's silence timeout follows the link | Regional, site 2 paused: slowest | 1,484, 1,331, 1,483 | 1,021, 859, 1,066 |
| | Global, site 2 without power | 1,995, 2,178, 2,200 | 1,963, 1,999, 2,040 |
| A first fetch waits for queues, not for distance | Global, site 2 cut off: slowest | 2,073, 2,260, 2,435 | 1,855, 1,890, 2,095 |
| And not at all while a lane is suspected | The same | 1,875, 1,890, 2,184 | 1,855, 1,890, 2,095 |

The last two rows were measured while any silent or slow producer counted as suspected. That would have doubled fetches for as long as one was down, so now
only the first 500 ms of a silence count. `SiteTest.DistantHealthySiteKeepsServing` shows the judgement of peers: no producer is degraded, and no excess delay is reported.

With 0.1% of packets lost between sites, p99 was 1,284, 1,368 and 1,529 ms, against 1,151, 1,227 and 1,274 without loss. No client was refused, and no view ended.

## Faults at peak

The same command with eight aggregators and admission credits, seeds 21 to 23; only 21 and 22 between continents. Slowest transfer in virtual ms, the failed
site's clients included. The targets are 1,200 regionally, and 1,500 globally or 2,300 for the leader's site.

| Fault | Regional | Global |
|---|---|---|
| None | 390, 388, 404 | 1,017, 977 |
| Site 2 is cut off | 735, 702, 662 | 1,441, **1,874** |
| Its links carry half of their traffic | 1,193, 1,018 | **1,632**, **1,866** |
| The leader's site is paused | 1,150, 1,115, 1,141 | **2,332**, 2,292 |
| Its links carry half of their traffic | **1,606**, **1,500**, **1,466** | **3,773**, **3,687** |

The misses were not traced. The last row has 37,000 to 120,000 refusals as `overloaded`, so admission takes part in it.

`OverloadTest.DisksAreTheLimit` allows the light senders a p99 of 1,000 ms. Seeds 1 to 4 gave 642, 1,004, 1,093 and 1,068 before this change, and 1,017, 1,042,
1,081 and 714 with it. So it missed in three of four seeds either way, but the test's own seed passed only before.

## Sockets

Links ask for BBR. They set no buffer size: Linux caps `SO_SNDBUF` at `net.core.wmem_max`, usually 208 KiB, and then stops auto-tuning, which reaches 4 MiB by
default. A lane has 1 MB in flight at 250 ms. The manual gives the settings for more. **Neither choice was measured:** the simulator has no congestion window,
and the test machine's kernel has no `netem`. BBR's periodic probe for the minimum round trip could delay a busy lane.

## Wrong guesses

- **The usual distance can be taken among peers that are current.** Nobody is before the first view, so it was 0 and view 1 still timed out.
- **The nearest holder is the best source.** Adding the base round trip to the choice changed the slowest transfer by -26 to +48 ms in six runs. It was not kept.
- **A power loss shows the gain of early fetches.** The simulator delivers what was sent, so no batch is lost. Only a partition shows it.

## Costs and limits

- A route that gets longer counts as a delay for up to a minute. A producer that is lastingly up to 400 ms slow counts as distant after that, and serves again.
- A throttled leader between continents is now replaced. With seed 1 that raised the slowest transfer from 1,791 to 2,778 ms; before, its pauses hid in the allowance for distance.
- A client leaves a producer that stalls for about 250 ms, and avoids it for 5 s.
- A producer can answer a probe that it has not received yet, and so seem nearer. That lowers its own allowance, and can win it [one view](../consensus/central-leader.md).
- Still constants: the new leader's wait for reports, the client's `lane_skew_max`, and the silence that makes a holder suspected. Silence does not grow with distance.
- A first leader whose handshakes take over `leader_timeout_ms`, at 200 ms from most others, still loses view 1.
