# Failover at peak

2027-01-10.

## Problem

When one producer or site fails at 150,000 transfers a second, every transfer should be final within 1.2 s between nearby sites. Across continents the
target is 1.5 s, or 2.3 s for the leader's site. With the [link estimates](link-estimates.md) alone, a slow or deaf leader missed both, and a
withholding central site led 13 views in a row.

All figures are the slowest transfer in virtual ms, the failed site's clients included, from
`proofledger-deployment-benchmark --validators 40 --scale 64 --seconds 4 --warm-up-seconds 2 --fault NAME`. `--timeline` and the log of ballots gave the causes.

## Each change's gain

Rows compare successive builds with one seed. Where a row names several changes, they were not measured apart.

| Change | Case | Before | After |
|---|---|---|---|
| Round 2 of a view reaches the order tip of the highest certificate, on which holders can be locked | A remote leader is replaced while it runs | A second view change after 1.3 s | None |
| A growing delay ends a view without waiting for its average | Regional, the leader's site receives nothing | 1,368 | 999 |
| | Its links carry half of their traffic | 1,521 | 1,228 |
| A lying leader's domain is not preferred for being central; the wait for data has two round trips, not four | Global, the leader's site withholds | 13,567 | 3,663 |
| A client's lane skew follows its links | Regional, site 2 withholds | 1,427 | 1,205 |
| The Join counts as the wait for reports, and the first proposal follows the tail's selection | Global, the leader's site is cut off | 3,003 | 2,810 |
| Manifests that overtake the view certificate are kept, ordering runs a round trip ahead of custody, and validators leave a silent aggregator after three proposals. The second figure is also without admission credits. | The same | 2,810 | 2,161 |

These are from `degradation_tests`, whose cluster has relays only, and whose limit is 2,000.

| Change | Case | Before | After |
|---|---|---|---|
| A slow producer tells its relays | The leader and its successor have half of their links | 2,182 | 1,698 |
| A new leader leases to holders whose status does not name its view yet, and to no slow one | The same, seed 2 | 2,145 | 1,690 |
| A few resends also go to a third domain | Two colluding withholders | 2,436 | 1,659 |
| A failed producer's attempts are resent oldest first, over 125 ms | The leader's domain withholds at peak, seed 2 | 2,005 | 1,879 |

## Wrong guesses

- **A resend should prefer producers that have just delivered.** At peak those are one or two, and the slowest transfer rose from 2,005 to 2,339 ms. A hedge
  precedes any such evidence, so the colluders' case stayed at 2,436.
- **One newer receipt shows that a lane is late.** A slow leader orders its own lane 300 ms before the others, and clients left five healthy producers. The short
  skew now needs receipts from two failure domains.
- **A fixed jump of the average suffices.** The successor's delay had not reached the threshold yet, so it led, and transfers took 4,064 ms. The average now follows the delay in proportion.
- **Skipping the reports only saves time.** No holder was known to be in the view, so the leader leased the first block to itself, which took 1 s.
- **A new leader should repeat its last manifests.** Each also announces a head, below the real one. It was not kept.

| Option, not built | Why not |
|---|---|
| Clients compare pending notices, which come 300 ms before receipts | They cannot be verified. A withholder would send them too, and a liar could make clients leave honest producers. |
| The leader pushes a failed lane's last batches | It saves about half a round trip, for 9 MB from the leader at its busiest time |
| Order and prove during the Join | It saves up to 340 ms across continents, but holders would follow views that may never start |
| Degrade a producer at 100 ms of excess delay, not 200 | It saves about 250 ms for a slow site's clients. Shared machines have such delays without a fault, and each would resend all open submissions. |

## What remains

Seed 31 was not used for tuning. Bold figures miss: 4 of 33 regionally, and 12 of 33 globally. Seeds differ by up to 300 ms, so a case near its target can fall on either side.

| `--fault` | Regional: leader | Its site | Site 2 | Global: leader | Its site | Site 2 |
|---|---|---|---|---|---|---|
| `lose-power` | 1,037 | 1,099 | 768 | 1,925 | 2,117 | 1,455 |
| `pause` | 875 | 1,127 | 770 | 1,916 | 2,110 | 1,455 |
| `isolate` | 938 | 1,069 | 769 | 2,026 | **2,400** | **1,579** |
| `partition` | 865 | 1,090 | 708 | 1,913 | 2,294 | 1,448 |
| `block-output` | 918 | **1,258** | 991 | 2,040 | **2,527** | **1,648** |
| `block-input` | 934 | 1,095 | 649 | 1,802 | **2,748** | **1,585** |
| `lose-packets` | 1,038 | 1,191 | 762 | 2,076 | 2,282 | **1,555** |
| `limit-links` | 983 | 1,133 | 1,077 | 1,731 | **2,739** | **1,828** |
| `slow-disk` | 752 | 823 | 766 | 1,100 | 1,186 | 1,298 |
| `throttle` | 888 | 995 | 604 | 1,348 | 1,243 | 1,162 |
| `withhold-data` | **1,413** | **1,526** | **1,285** | **2,782** | **3,170** | **2,661** |

The floors are estimates.

| Miss | Cause | Floor |
|---|---|---|
| Withholding, regional | A liar refuses nothing, so its clients wait for later transfers to become final elsewhere, then 100 ms, and then for the resent ones. A view change comes first if it leads. | 1,000; 1,350 with a view change |
| Withholding, global | The same, with transfers of 800 to 1,100 ms | 2,000; 2,700 with a view change. Both are above the target. |
| A site's output is blocked, or its links are slow | Its clients still get answers, and leave when it is degraded, after 430 to 570 ms. They then queue behind newer transfers. | About 200 below the measured figures |
| Site 2 is lost, global | Custody, acknowledgements and release all need Asia, and the provers are 80% busy, so a transfer takes 1,100 ms afterwards. Asia fetches the lost lanes' last batches, which adds a round trip. | 1,350 |
| The leader's site is cut off, deaf or slow, global | The Join takes 340 ms without that site's aggregators. An earlier build met 2,300 in these cases without admission credits, so they probably still delay resends. Not traced on the final code. | 2,000 |

At this scale, admission allows a queue of 4.2 s instead of 400 ms, because one simulated transaction takes 64 ms to prove. So real clusters may refuse more after a fault. None of these figures is from real machines.

The constants that now follow a link's estimator are the client's lane skew, the wait for a leader's data, and the lag of custody. Producers are still judged in five
places: `PeerTable`, `Pacemaker`, `DegradationMonitor`, `SourceSelector` and the lessees' `WorkerTracker`. They were not merged.
