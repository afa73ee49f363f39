# The hand-over between epochs

## Problem

A membership change must move 4,000 validators to a new set without a finality gap over 2 s, even if the leader fails at
the boundary. A vote round on home links takes about 270 ms, and a silent leader is detected after 600 ms. Every part of
consensus assumed one membership for the life of the process.

## The model came first

`spec/handover.pml` was committed before the code. Two rules came out of writing it.

- **A certificate for the epoch's last block covers no restart challenge.** The first idea was to let any validator that
  had rejoined carry that into the next epoch. But the old set can go on certifying the last block while a hidden
  hand-over certificate already lets others vote in the new epoch. An old disk then rejoins in the old epoch, enters the new
  one as if for the first time, and signs twice (`handover_no_covering_tip`).
- **The record names its epoch.** A validator that keeps its record but loses its hand-overs would otherwise sign in the
  old epoch again (`handover_no_record_epoch`).

## Options

Only the chosen ones were built. The costs of the others are estimates from the round time, not measurements.

| Question | Rejected | Chosen |
|---|---|---|
| Engine | Switch the membership inside about fifteen components, with jobs in flight | One engine for each epoch, behind a runtime that cancels its timers and waits for its jobs |
| Messages of another epoch | An epoch in every message, and buffers for early ones | Each link end announces its epoch; the usual sync on connection brings what was missed |
| First view | A Join round: about 330 ms more in every hand-over | No Join: no lower view exists. Only a process that is provably the first in the epoch leads it. |
| Restart rule | Rerun it: all stake abstains, so the 400 ms mass-restart timeout and a Join round follow, and old disks count as faulty | Carry it over |
| Groups | Deal them again: one removed validator shifts nearly everyone | Replay the deltas on the layout. `GroupLayoutTest` bounds the new links of 4,000 validators by 0 for an ordinary member, 40 for a relay and 30 for a producer. |
| A change of the node's own entry | Change the identity of a running transport | Create the node again |
| Finding the chain without a known peer | HTTP, which the simulator does not run | A link without keys. Hand-overs certify themselves. |
| Size of the voting record | Grow the file with the membership | At most 16,384 validators, so that one block holds the bitmap |

## Measurements

`fan_out_benchmark` in the simulator: 16 producers, home links, a block every 50 ms, and an assumed 300 ms until a view of
the new epoch has its first proven block. The fault hits the leader the given time after the last block is proven; the
hand-over occurs about 550 ms after it. Handshakes cost nothing in this model. One run each.

```
fan_out_benchmark --warm-up-seconds 2 --seconds 4 --removed-validators 20 --leader-fault partition --fault-delay-ms 550
```

| 4,000 validators | Longest finality gap, ms | Validators abstaining afterwards |
|---|---|---|
| 20 removed | 743 | 0 |
| 20 added | 698 | 0 |
| 20 removed, leader crash at 550 ms | 1,044 | 0 |
| 20 removed, leader partitioned at 550 ms | 1,642 | 0 |
| 20 removed, leader partitioned at 1,050 ms (4 s of warm-up) | 1,680 | 0 |

| 400 validators, 2 removed; fault at, ms | 0 | 200 | 400 | 600 | 800 | 1,000 | 1,100 | 1,200 |
|---|---|---|---|---|---|---|---|---|
| Gap after a crash, ms | 925 | 909 | 910 | 1,114 | 976 | 618 | 618 | 618 |
| Gap after a partition, ms | 1,903 | 1,899 | 1,469 | 1,644 | 1,506 | 1,092 | 877 | 1,068 |

## What the simulator found

- **A deadlock after a power loss on all nodes at the boundary.** The hand-over is synced and headers are not. Producers
  refused to follow a chain until they had the headers up to the epoch's base, which only their own execution could
  restore. They now execute those blocks like certified ones, and only proving and ordering wait.
- **A final refusal of a valid change.** A producer that had not executed the previous change checked the next one against
  the old governance keys. It now answers `not_ready` for a later epoch.
- **A redial storm 2.5 s after each hand-over.** A validator that had carried its recovery over reported no challenge, and
  then blamed its relays for not covering it. The benchmark counted 14,204 new link ends, which were first mistaken for
  start-up traffic. With the fix and `--warm-up-seconds 4` it counts 163, at the same gap of 743 ms. The other gaps above were
  measured before this fix.
- The fault `stall-relay` dropped its own epoch status, and so starved itself. That was a fault of the test.

## Independent review

The restart rules, the carry-over and the skip past pruned headers were compared with the model, and no difference that
affects safety was found. The four mutations of the hand-over are caught, and the rule of the last block now has one too.

| Fault | Fix |
|---|---|
| Clients rejected a certificate of an ended epoch for a later height, but nodes did not. With the retired keys of a quorum, an upstream could make a lagging node skip to a forged header. | Nodes compare the height with that epoch's hand-over. |
| A removed or waiting node answered clients with a 404 that is not retryable. | It answers `not_ready`. |
| A pinned client resent an old transfer until its timeout. | The status `before_checkpoint`, once two producers claim it. `rejected` would invite a second payment. |
| The fault program kept the context of epoch 0. | It follows the epochs. Without the deltas it deals the groups anew, so its relay faults are exact only in epoch 0. |

Tests that the authors of a change had edited:

| Test | Verdict |
|---|---|
| `ForkRestorationTest`, with slower provers | As strict. The delay creates the fork, which the test still asserts. |
| `stall-relay`, which sends its epoch status | As strict. It still passes on no hand-over. |
| Two vote counts, awaited for 10 s | Weaker. The validator must now have voted when the next transfer is final. |
| New links after a producer change, at most 30 | Weaker. The counts are pinned on a new layout: 26 and 27, where 25 is the minimum. |

At `7cf77e2`, 2,998 of the seeds 1 to 3,000 passed, and two did not end within the run:

- Seed 1911 looped without advancing the clock. A producer that was catching up kept an outdated missing manifest, and stored
  that block again in every update. The fetcher now ignores a manifest that has arrived.
- Seed 1756 advances very slowly, with its stack samples in the linear scans of `ProofPool` over one block's proofs.
  It was not run to its end, and its cause is open.
