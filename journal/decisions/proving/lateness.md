# One rule for late provers and lessees

> Later: A silent lessee is now [suspected before its timeout](../faults/domain-failover.md). [Earlier signs of a slow worker](small-delays.md) refine the rule.

> Later: Work is now [sized by pace](pace.md).

2027-01-08. It replaces the mechanisms of [slow lessees](slow-lessees.md) and steps 3 to 6 of [segment size](segment-size.md).

## Problem

`src/proving` had 37 constants, three moving averages and three kinds of probe, and handled stragglers once for provers and once for
lessees. A lease timed out after about 400 ms. A suspension ended with real work, so a lasting fault delayed blocks again and again. The
early repeat for a stalled lessee turned itself off above 32,768 transfers.

## Design

`WorkerTracker` serves both levels, with one moving average and one kind of probe; [the protocol](../../../docs/internals/protocol.md#proving) has the rule.
The module now has 25 named constants.

- The first timeout moves all work of a worker, and only a copy that nothing waits for can end its lateness.
- Timeouts follow the median worker, which one liar cannot move. If most workers stall at once, they get up to 400 ms more.
- A repeat gets a grace period as long as the range has waited. Its lessee must move the state tree back, which takes no longer than
  moving it forward did. Otherwise each repeat could make its own lessee late at high rates. This replaces the fixed count.
- A prover that is taken over starts late. When a failure domain was cut off, its provers' links stayed open for seconds, and their new
  owner offered their threads.

## Result

`proofledger-proving-benchmark --fault NAME`, 150,000 transfers a second for 2 s, one seed. Each cell is the p99 of the proving stage, and
the milliseconds of load whose proofs took over 230 ms. The last column also has the overlapped vote round, which cuts blocks differently.

| Fault | `c59bf0c` | This rule and [one job for each prover](prover-jobs.md) | `c199b2b` |
|---|---|---|---|
| `none` | 94, 0 | 89, 0 | 97, 0 |
| `slow` prover | 94, 0 | 90, 0 | 98, 0 |
| `paused` prover | 333, 150 | 324, 100 | 267, 50 |
| `paused-lessee` | 511, 288 | 324, 100 | 317, 100 |
| `idle-lessee` | 618, 500 | 324, 100 | 265, 100 |
| `slow-lessee` | **187, 0** | 293, 99 | 253, 99 |
| `slow-link` | 618, 500 | 271, 100 | 267, 100 |
| `isolated-domain` | 692, 399 | 325, 99 | 306, 99 |
| `killed-leader` | 286, 575 | 226, 0 | 321, 257 |
| Core-seconds repeated after it; with a backlog | 8.5; 2.2 | 4.8; 2.8 | 6.5; 3.7 |

At `--scale 16`, `isolated-domain` took 413 ms with a margin of 40 ms in the timeout, so I halved the margin. It took 438 ms at `009070c`, for a
reason that I did not isolate, and 311 to 349 ms over six seeds at `20e474f`.

## What each removal costs

I removed these together, so the attributions rest on the fault that each one was built for.

| Removed | Cost |
|---|---|
| The early repeat for a lessee that has not stored the block | Probably the 66 ms of `slow-lessee`. A paused lessee is now replaced sooner without it. |
| The silence rule for provers | A unit test's repeat comes within 174 ms instead of 114. The benchmark shows no loss. |
| Run times reported by provers | None measured. A prover could falsify them, and they missed slow links. |
| The mean and deviation of a lessee's delay | None measured. Slow samples count double instead. |
| Two kinds of suspension | None measured |
| Threads reserved for merges | A delay that passed from job to job, which [the prover now prevents](prover-jobs.md) |

A follower's probe of the provers stays. It judges the leader, which has no peer to compare with.

## Mistakes

- Only proofs from the network ended a probe, so a leader that was late once never leased to itself again. An overload run on real hosts
  showed its prover idle for 140 s. No benchmark fault had made the leader late.
- The excess delay was real time, but shares are computed from expected time. With lessees limited by their links, that moved several
  times too much work. It is now relative to the median. I did not measure that change by itself.

## Open

A worker that answers probes and then drops real work delays a block each time. The wait for its probes doubles up to 30 s, unless it
works for over 3 s in between, or there is a backlog.
