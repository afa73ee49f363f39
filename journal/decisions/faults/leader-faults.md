# Replacing a leader within a second

## Problem

A silent leader caused a finality gap of 928 to 1,061 ms over three seeds, against a target of 1 s. A log of every ballot showed the parts:

| Step | ms |
|---|---|
| From the last certificate to the fault | Up to 115 |
| Detecting the silence | 200 |
| The Join, and two vote rounds | 3 × 230 |

Leaders that answer all probes and omit one duty had never been measured. They caused gaps of 1.6 to 3.7 s.

All figures are from `degradation_tests --gtest_also_run_disabled_tests`, in virtual milliseconds. `PROOFLEDGER_SIMULATOR_SEED` selects the
seed, and `PROOFLEDGER_SIMULATOR_LOG=info` logs the ballots. "At peak" means provers that are two-thirds busy.

## Decision

The floor for a new block is three rounds, 690 ms. But two proposals are in flight when the leader fails, and their votes reach the other
producers while those wait for the timeout. They now pass them to the successor, whose certificates split the gap. No voting rule changes.

| Option, not built | Why not |
|---|---|
| Vote in round 1 without a view certificate | It saves 230 ms. But the restart rule bounds forgotten votes by that certificate, and a validator that has voted cannot join again on a higher base. |
| Detect silence in 100 ms | It saves only 100 ms, and every stall of that length would end a view |
| Order and prove during the Join | It saves up to 230 ms of latency. Holders would have to follow views that may never get a certificate. |

Proposing, leasing and announcing one chain wait for no disk, prover or validator. So each got a timeout of its own, of 170 to 290 ms.

## Each change's gain

Longest gap / slowest transfer. Each row switches off one change in one build, and gives the worst of seeds 1 to 3 unless noted.

| Change | Fault | Without | With |
|---|---|---|---|
| The successor completes the open ballots | Leader paused | 1,107 / 1,641 | 361 / 1,382 |
| | Leader withholds | 713 / 1,650 | 938 / 1,648 |
| It drops overdue blocks at once, not after its first certificate | Leader withholds | 1,176 / 1,777 | 938 / 1,648 |
| It keeps a block that it has cut but not executed at that certificate; dropping it was a bug | Leader withholds | 1,073 / 1,778 | 938 / 1,648 |
| It proposes only after selecting its tail | Leader paused | 391 / 1,207 | 361 / 1,382 |
| It orders the backlog in four blocks | Leader withholds at peak, seeds 3 to 6 | 842 / 2,100 | 878 / 1,993 |

The other rows compare successive builds, with seed 1.

| Change | Fault | Before | After |
|---|---|---|---|
| Timeout for a proposal | Leader omits proposals | 1,611 / 2,209 | 814 / 1,412 |
| Timeout for a lease | Leader omits leases | 3,684 / 4,175 | 658 / 1,157 |
| Timeout for synced blocks without custody | Leader gives each holder another chain | 1,708 / 2,320 | 684 / 1,410 |
| Lane timeout of 0.9 s instead of 1.2 s | Leader censors a lane | 511 / 2,025 | 571 / 1,779 |
| No inherited block without custody is awaited after a working view | Links of the leader's domain at 10% | 1,214 / 2,051 | 667 / 1,692 |

## Wrong guesses

- **Waiting for the tail saves a round.** It costs a round trip between producers, and gains nothing measurable. On the final code, over
  12 runs, the slowest transfer was 1,935 ms with the wait and 2,054 ms without, but a paused leader's rose from 1,430 to 1,569 ms. The
  wait stays because a leader must commit nothing before then: its chain may be a fork that conflicts with the locks.
- **The oldest unproven block shows an omitted lease.** It did for one seed of three. The test is now a block without a lease beside idle provers.
- **Only withheld blocks need to be dropped early.** A slow domain's blocks kept the new leader from ordering until it was replaced too.
- **A new leader spaces its proposals too closely.** Starting its average round at the first sample changed the slowest transfer by
  -49 to +372 ms in eight runs. It was not kept.

## Costs and misses

- A leader that hides a custody certificate can make its successor's view fail. The leader after that keeps all inherited blocks.
- The shorter timeouts could end views under overload. Two local runs at a load average near 100, one at twice the capacity, had no
  request for a view. One run just above the capacity of an otherwise idle machine had one view change, whose cause was not logged.
- A leader that does each duty just in time, or leases everything to itself, is bounded only by the longer timeouts.
- A withholder at peak takes 1,867 to 2,091 ms over ten seeds. Clients leave it only once transfers that are 400 ms younger are final.
- When its whole domain withholds at peak, the slowest transfer took 1,973 ms shortly before `24fabdf`, and 3,731 ms at it. Since `82aa661`,
  one refusal as overloaded keeps a client from leaving a late producer for 1.5 s. Without that rule it took 2,354 ms.
- With a colluder in another domain, one transfer of 3,600 takes 2,560 ms, which matches two hedges of 1 s each.
- A slow leader with a slow successor causes gaps of up to 1,354 ms. The Join took 660 ms in one trace, probably because those two
  producers serve both relays of one of the simulation's two groups.
