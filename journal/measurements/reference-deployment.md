# The reference deployment

> Later: The untried steps led to [slow lessees](../decisions/proving/slow-lessees.md), [prover jobs](../decisions/proving/prover-jobs.md) and a longer [snapshot interval](../decisions/storage/retention.md#snapshot-interval). Retries now [follow the refusals](../decisions/clients/client-retries.md#the-rate-limit-grew-without-feedback).

2027-01-08. All runs: 16 producers, 32 provers and 4,000 validator processes on 116 machines of 8 cores, 40 million wallets,
profile `reference`, 150,000 transfers a second. Runs marked * were not audited, so they explain decisions and are not
results. Each is a single run; there was no alternation between versions.

## A quarter of full size hid the first bottleneck

With 1,000 validators and 37,500 transfers a second, the first attempt gave a p99 of 1,024 ms*. At full size the same design
collapsed: p99 42 s*, and views timed out even while the ledger was idle. The simulator had shown 450 ms at 4,000 validators,
because it charged nothing for signatures then.

The leader's consensus threads used 1.4 cores, and producers received 13 Mbit/s from validators instead of 1.4. Each of 400
relays sends about four growing aggregates a round. The leader verified every one, at about 0.1 ms each, on one thread for
each ballot. That pushed a round past 300 ms, the age at which the leader lists the counted votes. The list was stale, so
nearly every validator resent its vote individually through two or three upstreams, and then dialled a fallback. The system
never left that state.

| Option | Verdict |
|---|---|
| More verification threads | Leaves the feedback loop, at a higher threshold |
| A later first tally | Needed, but alone it only delays the collapse. The age is now 1.5 usual rounds. |
| Producers merge across groups | A group's two relays are on different producers, so the sums would overlap |
| Select parts by their masks, and verify only those that enter the certificate | Chosen. About 200 parts a round instead of 1,600, and tallies count claims, so they are never stale. |

A second fault was hidden under it. The stall detector polled the call that also restarted the merging of waiting block
proofs, so a proposal carried at most four blocks and a backlog barely drained. Both fixes were measured together: p99 1,049
ms* over 25 s. By accident, one run had only 67.1% of the validators and 26 provers up, and gave 1,454 ms*.

## Looking for the last 50 to 200 ms

| Change from that run | Commit | Proving, mean ms | Vote round, ms | p50 / p99, ms |
|---|---|---|---|---|
| None, 25 s* | `2d10025` | 231 | 267 | 915 / 1,049 |
| Prover threads under `SCHED_IDLE`, 10 s* | `2d10025` | 242 | 273 | 934 / 1,077 |
| Hybrid fan-out, and CUBIC without slow-start restart instead of BBR, 20 s* | `d7cbbea` | 371 | 303 | 1,106 / 1,450 |
| Hybrid fan-out and 25 ms blocks, 15 s* | `d7cbbea` | 213 | 277 | 903 / 1,090 |
| Hybrid fan-out, defaults, 300 s | `a4798bc` | 284 | 261 | 944 / 1,212 |

Two guesses were wrong. I thought that burning threads starved the provers' network threads, but their run-queue wait was
small and demoting them changed nothing. I then blamed BBR's pacing of the witness bursts, and CUBIC was far worse. That it
matters so much does show that the stage is bound by the network: a producer moves 470 Mbit/s through a tunnel in user
space, in bursts of about 550 KB of witnesses for each block, and a block waits for the slowest of 16 lessees.

The five-minute run started at a p99 of about 1.1 s and settled near 1.25 s. Snapshots began in that time and took 0.17 cores
on each producer, but I did not separate their effect from that of the shared hosts. Its busiest prover used 6.3 cores against
a mean of 5.1, so leases were uneven.

Not tried yet, in the order that I would try them:

1. Time the steps of a lease (grant, execution, witness, transfer, each merge). The stage is three times its roofline, and
   nothing measures where.
2. Send fewer witness bytes. The segments of a lease repeat the top of the tree, and siblings are most of a witness.
3. Take snapshots less often. They write 1.5 times as much as the block log; the price is a longer replay.
4. Feed measured lease durations into the leader's queue estimates.

## After a power loss the backlog drains slowly

Finality resumed in 16 s, but goodput then stayed under 150,000 a second for about 25 s, while the four load hosts resent 25
million transactions against `not_ready` and `overloaded` refusals. Nothing was lost or paid twice, and 0.85 million duplicates
were ordered. The clients' retry rate deserves a limit that follows the refusals.
