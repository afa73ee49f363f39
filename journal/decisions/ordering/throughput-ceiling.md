# Toward a million transfers a second

2027-01-08. This continues [the producer's threads](producer-cpu.md) and [the full-size runs](../../measurements/full-size-runs.md#the-ceiling).
**The target is missed, and no run of 60 s held a rate above the earlier 750,000.**

All runs had 16 producers and 32 provers of 8 cores, 40 million wallets, 250 home validators and the profile `dev`. They are single runs on
three different sets of shared hosts, with up to 15% steal time. Only rows of the same set are comparable.

## Problem and roofline

With `queue_delay_max_ms` at 2,000, 1,000,000 offered gave 798,000. The protocol thread ran for 83% of the time and waited in the run
queue for 12%, so the limit was CPU and not admission. At 750,000, on the same hosts:

| Resource of one producer | Measured | At 1,000,000, calculated | Limit |
|---|---|---|---|
| Protocol thread: execution 19%, finalization 18%, admission 14%, matching receipts 9% | 0.72 cores | 0.9 | 1 |
| Commit thread and its helper | 0.51 | 0.68 | 1 |
| Whole host, with 1.2 cores for the test network's tunnel and 0.8 to 1.3 for the index | 5.3 to 5.8 cores | 7 to 7.7 | 8 |
| Witnesses on the link to one prover | Up to 250 Mbit/s | 330 | 640 to 1,600, as two sockets estimated it |

A lease took 130 to 240 ms from the manifest, for under 24 ms of proving: 20 to 70 to assemble and execute, 30 for the witness, 85 at the
prover and on its link, and 20 for the lessee's merge. A block waits for the slowest of about twelve leases, and so took 320 ms.

## Finalization

Finalizing executed each transaction again on a second record, in both stores.

| Option | Verdict |
|---|---|
| A log of the changes to replay | Not built. It still needs two random accesses for each transfer. |
| A chain of earlier versions, each with its nonce tree | Not built. A read walks the tail, and a sender can make each version copy 55 nodes. |
| **Versions whose newest and oldest name each other; only the oldest has a nonce set** | Reads take constant time. Finalization frees versions and advances only nonce sets. |

`ledger_benchmark`, 40 million accounts, blocks of 50,000, CPU ns a transfer. The variants of a group ran at the same time.

| Load average | Version | Execute | Finalize, in each store |
|---|---|---|---|
| 34, one run | Before atomic transfers | 235 | 170 |
| | With atomic transfers, `1e8ff49` | 246 | 171 |
| | Versions | 256 | 90 |
| | Also 128 cached nonce pages instead of one | 203 | 64 |
| 65, three runs | Before atomic transfers | 182-256 | 135-183 |
| | `1e8ff49` | 183-227 | 138-160 |
| | Also no access to the current record, `f845b2b` | 161-205 | 27-35 |

With blocks of 7,500, execution is unchanged within the noise: 159-231 against 162-227. The price is memory. A tail of 5 million transfers
takes 0.54 GiB in each store instead of 0.14, and executing it into new pages took 188-584 ns against 195-275. A tail of nothing but
`salt_accounts` has 32 versions for each transaction, up to 13 GB in each store by calculation, where the old bound was the size of the state.

## Execution on its own thread

| Option | Verdict |
|---|---|
| A third store that the protocol thread reads | Not built: 2.5 GB |
| Execution in the commit thread's store | Not built. That cursor stays behind during a proving backlog. |
| **Steps of 64 transactions under a mutex that prefers the protocol thread** | Reads, finalization and rollback stay synchronous, so only the protocol thread moves a cursor. |

Blocks under 16,384 transactions, which include those of the peak load, and blocks with a governance change still execute in place. A
query for executed accounts finishes the running block first, so that it sees no prefix.

The busiest protocol thread fell from 82% at 741,000 a second to 72% at 928,000, on other hosts. It costs latency: a block took 30 to
60 ms from assembly to execution instead of 10 to 20, because admission pauses the steps. On four slow hosts it took 130 to 340 ms. The
protocol thread now finishes a block itself once the next one waits; I have no trace with that rule.

## Proving and scheduling

These went in together, so only the first has a figure of its own.

| Change | Evidence |
|---|---|
| A merge goes to another prover of the failure domain if the own links carry over 1 MiB of jobs | The leader's merge took 209 ms behind its witnesses, and 75 ms afterwards. |
| No lease is repeated before the repeat's rewind of the state tree would be over | Repeats made their lessees late in turn, until 22% of all transfers were proven twice. It changes nothing below about 660,000 a second. |
| A lessee's attestations show its lag before its leases do | The slowest leases were mostly those of producers that executed 150 ms or more behind the leader. |
| The index's ingestion and compaction run at nice 10 | No gain seen: the protocol thread's wait in the run queue stayed near 12%. |

Smaller witnesses, leases of a producer's own lane and admission on another thread were not built. Siblings are three quarters of a witness
by calculation, and a lane's transactions have as many as any others.

## The admission window

The [paced window](admission-pacing.md) holds the mean time from pool to proof at 280 ms above that of a light load. These hosts needed about
430 ms at 620,000 a second, with 40% of their CPU idle, so the window kept lowering the rate. It now allows up to 400 ms more, from
330,000 to 600,000 a second. My first version followed the current rate, and so fell with it. Light senders pay for this in an overload
at such rates: they wait up to 400 ms longer.

## Runs

| Hosts | Version | `queue_delay_max_ms` | Offered, seconds | Finalized/s | p50 / p99 | Audit |
|---|---|---|---|---|---|---|
| 1 | `1e8ff49` | 2,000 | 1,000,000, 20 | 798,000 | 2.4 / 5.9 s | None |
| 1 | The same ledger | 2,000 | 750,000, 16 | 729,000 | 0.69 / 1.00 s | None |
| 2 | Versions, page cache, priorities | 2,000 | 1,000,000, 25 | 741,000 | 3.0 / 9.2 s | None |
| 2 | The same ledger | 2,000 | 850,000, 20 | 689,000 | 2.6 / 8.2 s | None |
| 3 | Also the execution thread and the proving changes | 700 | 1,000,000, 18 | 928,000 | 0.94 / 2.8 s | None |
| 3 | Also the paced window and other work of that hour | Default | 900,000, 60 | 620,000 | 0.91 / 42 s | The first 40 million passed |
| 3 | Also an allowance of 250 ms that follows the rate | Default | 850,000, 60 | 683,000 | 0.97 / 28 s | Failed with `not_found`: I replaced the ledger under it |
| 3 | The present allowance | Default | 830,000, 60 | 598,000 | 1.4 / 38 s | None |

The first five builds had trace points. The last run kept every second's p99 under 1 s for 18 s, and then fell as low as 360,000 a second.
The previous audit was probably still running on all producers, so that run shows neither that the rate holds nor that it does not.

## 750,000 no longer holds

One run of 60 s at `7af3ace`, with default settings, on a fourth set of hosts with at most 9% steal time. It was not audited. Four of the eight
load hosts had no added delay to any domain.

| | `4a5531f`, other hosts | `7af3ace` |
|---|---|---|
| Finalized/s | 744,000 | 713,000 |
| p50 / p99 | 0.55 / 0.76 s | 1.3 / 8.1 s |
| Refusals | 44,000 | 16.7 million `overloaded`, 1.0 million `not_ready` |
| Busiest protocol thread | 76% | 69% |

Every transfer got a receipt, and the view did not change. A second's p99 reached 8.8 s within the first five seconds, fell to 2.9 s by the 38th,
and rose again to 6.8 s. So the step from idle built the backlog, and there was almost no spare rate to drain it. The load generator lagged by up to 4.5 s.

No thread was saturated on average, and the producers' hosts were 64% busy. Yet the mean of verification was 62 ms, of ordering 115 and of proving 568,
more than the whole median latency before. The execution thread and the paced window both trade latency for something else, and they went in within
the same hour without a control run at 750,000. That control should have been the first run on each set of hosts.

## Open

- The last two runs both lost throughput after about 20 s. The index's first compaction and the first snapshots fall in that time. Under this
  load a snapshot took up to 55 s, so most producers wrote at once. I did not separate the two.
- The regression at 750,000 a second has no known cause. Alternate `4a5531f` and the present code on one set of hosts, and try the latter with
  `queue_delay_max_ms=2000` and with execution in place. That separates the hosts, the paced window and the execution thread.
- Each producer still stores, hashes and indexes every transfer. The [partitioned index](../storage/index-pages.md) is the largest saving left.
