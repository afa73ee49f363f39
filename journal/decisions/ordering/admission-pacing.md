# Overload: pace the lanes

2027-01-08. [Credits](admission-credits.md) have since replaced this controller. [Performance](../../../docs/reference/performance.md#overload) has the deployment and the audited runs. The runs here are single, **not audited**, and had a
surge of 18 s unless stated. Two runs of one version can differ by more than some of the rows do.

## Problem

The [window](admission.md) worked when provers were the limit. With producers' CPU or links as the limit, goodput was at least a third below what pacing later reached, and light
senders starved, while hosts were under 65% busy. The time series of one lane's admissions showed three causes.

- **Bursts.** A proof freed much of the window at once, and all lanes refilled it at once. The admitted rate swung between 0 and 1.1 million a second
  around a mean of 200,000. Each burst became large blocks, which occupy one stage at a time and leave the others idle.
- **The leader's lane took 2.7 times the others' share.** The limit applied to a lane's unexecuted transactions, and followed its past rate. The leader's
  are executed four times sooner.
- **Clients regrew their windows by a quarter every 100 ms**, with a round trip of nearly a second. A refused transaction went to the next producer by
  index, where its sender had no window yet. In simulation, there was about one resend for each transfer.

The roofline: a receipt takes the delay from pool to proof, and then about 0.25 s. That delay varies by about 0.25 s on saturated producers, so a
p99 of 1 s allows a mean of about 0.4 s. At twice the capacity, the light senders alone need 65 to 85% of it, so a dip of a fifth reaches them.

## Controllers

`size` is what completes in one target delay of about 0.5 s, and B is the backlog. Rates are for that time too. Each cell has the goodput in thousands a second, and
the light p99 in seconds, which is ∞ if over 1% were unfinished at the end. The offered rates were about 650 for CPU, and 125 to 140 for links.

| Admitted rate | CPU | Links |
|---|---|---|
| Before: the free part of the window at once | 200; ∞ (2 µs of proving) | 40; ∞, with 5 view changes |
| 3 size - 2 B, with equal lane shares and the client changes | 225; ∞ (2 µs) | |
| The same, but at most the rate measured at the last late block, a limit that then grows | 285; 2.0 (2 µs) | |
| Also: light senders are verified first | 280; 1.1 | 70; 1.5 |
| The same with `queue_delay_max_ms=250` | 150; ∞ | |
| size + 0.5 (0.9 size - B), with size averaged over 3 s | 290; 2.1 | 57; 3.9 |
| **size + 0.4 (0.75 size - B)** | 295; 1.4 | 70; 1.8 |
| The same, with light senders exempt for the first second | 220; ∞ | |

Tokens alone did not end the bursts: with a gain of 2 and a size measured over 0.5 s, the rate still swung between 0 and 1.5 million. The growing limit
overshot every 2 s, which gave links a p99 of 0.8 to 1.4 s in most seconds. The chosen rule held them at 0.6 to 1.0 s after its first four. The growth
remains only as the way out of a saturation. It and the low gain replace the table of 13 rank factors, the short average and the lane's own meter.
The rejected rules were not kept in the history; the table has their formulas.

I expected a shorter target to cost nothing. But on busy producers the pipeline needs over 0.3 s without any queue, and a target below that lowers the rate
without end. I also expected that exempting light senders would shorten the first seconds. It kept the backlog at 1 s, where proving is less efficient.

That inefficiency makes links bistable. With a mean proving delay of 600 instead of 320 ms, witnesses took a third more bytes for each transfer, and
23% more transfers were proven than admitted, which suggests repeated leases. The capacity then falls to what the light senders alone offer. With their margin above the paced rate at 25%, an
audited run of 60 s stayed there for 30 s: 61,700 a second, p99 3.1 s, 38,929 refused. At 10% it had 63,400, 1.4 s and 6,917.

## Clients

`OverloadTest.ProversAreTheLimit`, with 52,500 transfers:

| | Resends |
|---|---|
| Before, with paced lanes | 47,396 |
| A window first grows by 1/64, and the step doubles every 100 ms | 33,261 |
| A refused transaction stays among the producers that hold other attempts of its sender | 25,961 |

The refusal itself was left alone. In the audited runs, 5 to 12% of the signature checks were still for transactions that were not ordered then.

## Stalls

A view change looks like a capacity of zero, and fairness would put its whole backlog on the busiest wallet. So the stall's duration is left out of the measured
rate, and the earlier load stays admitted for 5 s. That made it safe to react when the oldest transaction is late, instead of when its block completes.
A view change at the start of one surge had delayed the reaction from 0.6 to 1.2 s.

I tested this only in a model and in the default fault scenarios, which was too little. Under faults at peak load, a saturation never ended, because the normal
delay was above the threshold for its end. And a client stayed with one slow producer that refused as `overloaded`.

## Disks

Disks were limited to 10 MiB/s, which is about 80,000 transfers a second for the block log and the index. The surges were 135,000 a second for 45 s in the first
row, and 150,000 for 60 s in the others. I replaced the ledgers of the last two while their audits were still running. All their transfers got verified receipts.

| Version | Goodput/s | Longest finality gap | Light p99 | View changes |
|---|---|---|---|---|
| Paced | 80,000 for 10 s, then falling below 10,000 | | ∞ | 9 |
| A snapshot's chunks wait while the block log is behind, and are synced singly | 53,700 | 5.6 s | 30 s | 15 |
| Also `strict_bytes_per_sync` for the index, and the light margin of 10% | 61,200 | 1.3 s | 20 s | 9 |

All producers write an index table after the same number of transfers. Each producer that falls behind is judged degraded, and each view change writes
dropped blocks again. Untried: making the index yield like the snapshots, staggering it, and counting the slowest healthy holder in the backlog instead of
the custody quorum. The cost so far: on a disk that stays saturated, a snapshot of 40 million accounts takes up to 80 minutes, and a restart replays more.

## What is still missed

- The first 2 to 6 s of a surge, unless provers are the limit. Nothing shows the capacity until a block is late, and by then 1 s of work is admitted. A slow start
  would avoid that, and delay every step from idle instead.
- A producer with a saturated link or CPU is still judged degraded now and then, and refuses light senders as `not_ready`.
- A delay above the target that throttling does not shorten still lowers the rate until the load is light.
- The simulator's models of protocol threads, disks and uplinks miss the goals, with a light p99 of 1.5, 1.6 and 2.3 s in surges of 6 s, against 10, 4.7 and 3.2 s
  before. The first two are tested only for the absence of a collapse. The third, with a goodput of about 75% before and after, is disabled.
- The window has a minimum of 96 transactions a lane. The 8 s of [the earlier congestion test](data-path.md) had a minimum of 128, which is 5 s of its load, so
  the window probably never engaged there. I did not rerun it.
