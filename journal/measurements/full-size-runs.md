# Full-size runs of the overlapped protocol

> Later: [Admission](../decisions/ordering/admission.md) continues the work on overload, and [other ledgers](one-machine.md#other-ledgers) were compared. [The ceiling](../decisions/ordering/throughput-ceiling.md) has the next steps, and a new leader now [selects its tail first](../decisions/faults/leader-faults.md).

2027-01-08. [Performance](../../docs/reference/performance.md) has the current figures. This entry has the comparison with the previous release, the
runs that missed their targets, and what remains unexplained. The hosts are shared, and steal time reached 28% on some.

## Old against new

The reference deployment at 150,000 transfers a second, on the same hosts, from a new ledger each time. Every run was audited. The
versions were meant to alternate, but the first run of the old one sent no load because of an error in the script, and was repeated later.

| Commit | Seconds | p50, ms | p99, ms | Worst 10 s window, ms |
|---|---|---|---|---|
| `f0f3f5e` | 60 | 756 | 848 | 856 |
| `f0f3f5e` | 60 | 727 | 819 | 838 |
| `f0f3f5e` | 60 | 715 | 803 | 807 |
| `d58d6da` | 60 | 483 | 553 | 584 |
| `e183bf2` | 60 | 497 | 565 | 582 |
| `e183bf2` | 300 | 484 | 551 | 582 |

| Stage, mean ms | Old | New |
|---|---|---|
| Ordering | 49 | 45 |
| Proving | 180 | 151 |
| From the proof to its certificate | 284 | 75 |
| Finalization | 227 | 201 |

The [overlap](../decisions/consensus/overlap.md) of proving with the first vote round gave three quarters of the gain. Proving is now mostly hidden behind that
round, so I expect little from speeding it up; the two vote rounds are what is left. Producer CPU, summed over all 16, fell from 231 to
190 µs a transfer.

## A partition costs more than a dead leader

A killed or paused leader stopped finality for 0.8 to 0.9 s. Cutting off a failure domain *without* the leader stopped it for 1.5 s, and
the slowest transfer took 3.6 s. I expected the opposite order. That domain takes a quarter of the lessees, the provers and the relays'
upstreams with it, and no connection is reset, so my guess is that their timeouts run one after another. I did not trace it. The first
thing to try is one shared suspicion of a producer, by which leases, custody and the overlay all fail over at once.

That guess was wrong, and the domain did have the leader: see [the trace](../decisions/faults/domain-failover.md).

The test had a flaw: the domain's load host was cut off with it. Its backlog arrived after the healing, and raised every latency to about
3 s for 8 s. Keep load hosts out of both sides of a partition.

## The ceiling

750,000 a second held at a p99 of 760 ms. At 1,000,000, goodput was 772,000 and 885,000 in the first two periods of 5 s, and fell to about
600,000 as refusals and resends grew to 38 million. So overload costs a fifth of the capacity when producers are the limit.

| Offered/s | Verification, mean ms | Ordering | Proving | Busiest protocol thread | Mean CPU of prover hosts |
|---|---|---|---|---|---|
| 650,000 | 5 | 59 | 182 | 69% | 31% |
| 750,000 | 7 | 62 | 228 | 76% | 36% |
| 1,000,000, not audited | 58 | 128 | 379 | 80% | 32% |

Proving grows while the provers are two-thirds idle, so its time is spent before them: in execution, witness generation or the links.
It also approaches `queue_delay_max_ms`, 400 ms, so the admission limit may be what caps goodput. In the overloaded run, one producer
sent 1,300 Mbit/s to the others, twice the busiest at 750,000: refused clients moved to the same few producers. Next, in order:

1. Repeat 1,000,000 with a raised `queue_delay_max_ms`, which separates the admission limit from the capacity.
2. Keep clients on their producer after `overloaded` when all producers refuse.
3. Move execution off the protocol thread ([profile](../decisions/ordering/producer-cpu.md)).

Attempts to run OpenCBDC and TigerBeetle on the same hosts gave no usable figure: 4 transfers a second from the first, surely a fault of
the set-up, and a timeout from the second. There is no comparison with either.

## Power loss

The first loss came 4 s into the load, and receipts resumed 15 s after the restart. The second came 7.6 million transfers in, and took
22 s. I attribute the difference to the replay, without having measured it; the worst case, just before a snapshot, was not run. One of 16
audits did not finish in 70 s, while the others had. The hosts were released before I read its log, so a slow host and a producer that
did not recover are both possible.

## Random seeds

[Later ranges](seed-ranges.md) resolve the open rows below.

The schedules now include membership changes, restored disks and halts, and the checks cover answers to clients. The earlier
[100,800 clean seeds](../decisions/testing/simulator.md) had none of that. No seed below produced a fork.

| Commit | Seeds | Failed |
|---|---|---|
| `1bac80a` | About 59,000 | 114 |
| `4a5531f` | 13,737 | 19 |

The failures at `1bac80a` that were examined are in [faulty members](../decisions/faults/faulty-member.md) and [current answers](../decisions/ordering/current-answers.md). Their
fixes are partly later than `4a5531f`, and no large range ran after them. A seed reproduces only on its commit.

| Failure at `4a5531f` | Seeds | State |
|---|---|---|
| A halt: every leader drops a locked block whose timestamp is in the future | 6084206, 6096326, 6111026, 6112116, 6115152, 6115342 | They pass with the source change of `0bf8e21` applied. |
| A halt: a recovery has locked an unprovable block | 6087267 | A recovery now [locks only reported blocks](../decisions/consensus/halt-recovery.md#ordered-blocks). |
| A producer that ran `order-oversized-batch` stays behind | 6071319, 6101040 | The symptom of the test fault that `5a762b0` corrects. Not rerun with it. |
| One producer is never ready: its history ends at height 8, and the later blocks are pruned | 6082199 | **Open.** The chain continues. In five similar seeds, that producer was the faulty one. |
| The block at height 1 is on too few disks | 6072255, 6073455, 6084215, 6087335, 6108055, 6112415, 6115295 | Not traced; see below for nine such seeds at `1bac80a`. |
| A validator joins a view before its restart challenge is covered | 6108342 | Its log shows that a signed recovery authorized it. The check exempted only validators that lost data; it now follows the process ids in the messages. |
| A refusal as expired before that height is final | 6095307 | Raised at a power loss of all nodes. The producer refuses only by its own final height, so the checker's height probably lagged. Not confirmed. |

Tracing the first row showed a waste that remains. A new leader can commit the proven blocks of its own chain in round 1, before it has
selected its tail. If the validators are locked on another fork, both rounds fail, and only the next leader succeeds. Withholding the
extension until the tail is selected should save that view.

The missing copies were a fault of the product. Pruning waits for four archives, but the guard against removals asked for only one
remaining copy when no holder was restoring, and a pruned producer reports a complete history. So governance could remove archives
until old blocks had a single copy. A pruned block must now keep as many copies as pruning required. My first version also refused to
replace an archive in one change, which three tests rely on, so one new archive counts. A [review](../decisions/ordering/custody.md#removals) found six more faults.

Seed 3113175 at `1bac80a`, in which a producer cannot read a final header, was a fault of the checker. A new producer at height 0 learned
of height 50, over the `header_skip_lag_min` of 48, and so skipped to a proof of the heights 33 to 46. The checker allowed a gap only if
the last *stored* height exceeded 48. With the chain's height in that comparison and `428e0bb`, the seed passes, and a log shows the
repair of the heights 1 to 46 beginning 25 ms after the skip.
