# The three failures, overload and a soak on many hosts

2027-01-10.

## Questions

One machine cannot answer these. It has run the brief's failures with 502 validators, 12 prover threads and 20,000 transfers a second, and its nodes share one disk.

1. At 150,000 a second with 4,000 validators, what do withholding producers, a failing site, faulty relays and faulty aggregators cost, and does a producer's link budget hold?
2. If 256 prover threads fall to half of the peak, and the leader is killed and erased with 2.25 million unproven transfers, is that tail final within 45 s, and how much proving is repeated?
3. At twice the capacity of the provers, of the producers' cores or of their disks, who is refused, and does the latency return when the cause ends?
4. Do memory, descriptors, disks and latency level off in an hour, through faults?

## The three failures at full size

The [reference deployment](../../docs/reference/performance.md#reference-deployment) at `9100f244`: 16 producers, 32 provers, 8 aggregators, 4,000 validators with 400 relays, 40 million wallets, and four sites 20 ms apart.
It was offered 150,000 transfers a second, with keys for the busiest wallet. Producers had 8% of steal time on average, and up to 22%. Producers, relays and aggregators ran as `proofledger-faulty-node`, which is honest until a file exists.
Each fault ran once, for 8 s, and the last for 12. Between the faults, a second's p50 was about 400 ms, and its p99 450 to 550.

| Fault | Longest gap, ms | Slowest transfer, ms | Views | A producer's most connections and Mbit/s with validators and aggregators |
|---|---|---|---|---|
| None | 149 | 577 | 0 | 29, 2.0 |
| The leader withholds data | 705 | **1,840** | 1 | 25, 3.2 |
| Its site's four producers do | 773 | **3,316** | 2 | 25, 2.4 |
| Another site is paused | 302 | **2,391** | 0 | 39, 6.4 |
| The leader's site runs a fifth of the time | 704 | **3,253** | 1 | 55, 12.9 |
| All 400 relays stall, drop, corrupt or inflate votes, or duplicate traffic | 161 | 566 | 0 | 25, 6.4 |
| Four aggregators drop, delay or inflate sums, or withhold proposals | 319 | 859 | 0 | 25, 10.5 |
| All eight do, and half of the relays | 494 | **1,501** | 0 | 45, 16.8 just afterwards |

Bold figures miss the target of 1.2 s. The budget of 64 connections and 20 Mbit/s held, and the latency was back within 3 s of each fault's end. The paused site cost 2.4 s, where version 0.3 took 6.4 s on other hosts.
Of 18 million transfers, all got a verified receipt, after 166,000 retryable refusals. One of the withholding site's two views began 2 s before that fault, when six producers found a block's data overdue. I did not trace why.

**Half-speed proving.** The provers were restarted with 84 threads in all, and the producers with `queue_delay_max_ms = 600000`. After 30 s the tail had 2,142,719 unproven transfers, and the leader was killed and erased.

| | Result | Target |
|---|---|---|
| The last receipt after the load's end | 28 s | 45 s |
| Longest gap | 752 ms | |
| Repeated proving | 11,437 transfers, or **12.7** core-seconds | 10 |
| Resent by clients, of 4.65 million | **673,634**; those of the killed producer's sessions are among them | None |
| The erased producer served after | 30 s | 120 s |

**This chain's audit is incomplete.** Fifteen of its 16 signature shards passed. The replay refused to start, because I had removed the validators' hosts to save cost, and did not pass `--skip-validators`.
A first attempt at the faults ran without a load, because copying files outlasted its start time.

## Twice the capacity

Eight producers of 8 cores, eight provers of 4, 32 validators, 40 million wallets and four sites, at `9100f244` with default settings. The p99 without a queue was 720 to 760 ms. Light senders make 41% of the traffic.
Every transfer got a verified receipt, and both chains' audits passed. Each ran once.

| Limit | Offered a second | Finalized meanwhile | Light senders' highest p99 in 5 s | Light transfers refused | Views | Peak memory | The p99 is back after the drain |
|---|---|---|---|---|---|---|---|
| Provers, 300 µs a transfer, about 96,000 a second | 190,000 for 60 s | 88,000 to 95,000 | **12 s** | **5%** | 0 | 5.9 GiB | Within 5 s |
| Producers' cores, random keys | 300,000 for 45 s | 183,000 to 259,000 | **3.8 s** | **0.4%** | 0 | 7.1 GiB | Within 5 s |
| Every disk at 12 MiB/s for 60 s | 150,000 | 83,000, and **0 for the last 15 s** | **29 s** | **11%** | **9** | 5.9 GiB | Within 5 s, drained at 500,000 a second |

No collapse outlasted its cause. The light senders alone took 86% of the provers' capacity, so an equal share was probably below their limit of 10 a second. Their p99 ranged from 1.8 to 9 s by site. I did not try a fix.
The disks' [collapse](../bugs/consensus/disk-stall-replaces-every-leader.md) was a bug.

### After the fixes

The same deployment on other hosts, at `1b2af4f0`, which also limits the ids behind a snapshot. Each ran once, on one chain, whose audit passed.

- **Capped disks:** no view change, and 55,000 to 110,000 a second in every 5 s, or 80,000 on average. Light senders' p99 reached **16 s**, and **6%** of their transfers were refused. Up to 750,000 transfers were unfinalized, which is 9 s of the disks' work; why backpressure admits so many is open.
- **150,000 random keys a second for 220 s:** the peak held for 90 s, and then fell to about 110,000. Producers took at most 7.9 GiB. One that was killed in second 110 served after **64 s**. Snapshots were 56 to 73 s apart.

## An hour's soak

`1b2af4f0` on seven producers of 4 cores, two provers and 16 validators, in one site, with 4 million wallets and default settings. The load was 10,000 random keys a second, **a fifteenth of the peak**, because the hosts had 21 GB of free disk.
Every five minutes a node failed: six kills and two erasures of producers, and pauses of 20 to 120 s of two producers, a prover and a validator. The leader was never among them.

All 36 million transfers got a verified receipt, and the audit passed. The p50 was 436 ms, the p99 631, and the slowest transfer took 1,085. There were 5,432 retryable refusals, and no view change.

| An undisturbed producer, by ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Most resident memory, MiB | 1,250 | 1,581 | 1,796 | 2,049 | 2,221 | **2,312** |
| Most descriptors | 102 | 119 | 122 | 128 | 128 | 129 |
| Blocks at the end, MiB | 875 | 1,747 | 2,621 | 3,492 | 4,367 | 5,243 |
| Snapshots and pages of ids, MiB | 838 | 1,247 | 1,574 | 1,994 | 2,123 | 2,515 |
| The clients' median of each second's p99, ms | 498 | 506 | 509 | 502 | 487 | 488 |

**Memory had not levelled off,** although its growth fell from 331 to 91 MiB in ten minutes. A restarted producer had nearly as much, so it is state and no leak; the nodes of the id tries never leave memory. [Heap profiles](memory-with-random-keys.md) later showed that bounded caches take most of such growth. Nothing pruned, so the disks grew with the history.
A prover and a validator stayed at 24 MiB or less.

Killed producers served after 1.3 to 9.5 s, and erased ones after 12 and 40. The second threw away 8 s of download, because the snapshot exceeded the allowance for ids, which grows only with each such failure.
The audit's replay took 338 s on 4 cores, or 107,000 transactions a second.
