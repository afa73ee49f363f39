# Overload: a measured window, and light senders first

2027-01-08. [Credits](admission-credits.md) have since replaced the window.

## Problem

Producers accepted everything until 5 million transactions were unfinalized. Blocks are proven in order, so a single transfer took 17 s behind
another wallet's file, against 0.12 s. When the producers themselves were the limit, goodput collapsed. The client answered `overloaded` by
pausing the producer, which also stopped its light senders.

The roofline: nothing overtakes an executed block. A light sender is final within 1 s only if the backlog in front of it is at most about 0.6 s
of work. The provers stay busy only if it is above the time from lane to proof, 0.1 to 0.3 s.

## Where the backlog lives

| Option | Verdict |
|---|---|
| In the executed tail, as before | Contradicts the roofline. Kept behind `queue_delay_max_ms`, since its transfers survive their clients. The tests of a deep tail set it. |
| In unordered batches, from which the leader picks fairly | Not built. Batches mix senders, and the excess would cost every producer's network and CPU. |
| In long queues at the admitting producer | Not built. It is no more durable than in the client, which could not tell it from withholding. |
| **In the client, with 0.3 s at the producer** | A refusal needs no signature check. |

## Decisions

- **The window is what left the backlog in the last target delay.** That is Little's law, and needs no model of the bottleneck. Blocks that await only
  votes do not count, so a halt of the validators does not stop proving.
- **A measured rate is the capacity only under saturation.** Otherwise a step from idle would meet a slow start. Until a block takes 1.3 target
  delays, the limit comes from the provers' declared threads. Without that prior, a file would be executed whole before its first block was late.
- **The base delay is learned only under a light load.** A rule that accepted a tail of two minimum windows as light learned its own queue at
  800 transfers a second: the tail crept to 1,058, and now stays below 800.
- **Ranks instead of a queue for each sender.** A sketch counts recent transactions, and the logarithm of the count is a strict priority. A queue for
  each sender is fair only within one producer. A window that grows as the rank falls is fair across them, with no messages.
- **Only verified transactions count**, or a forger could demote any wallet.
- **The client keeps a window for each refused sender and producer.** One for each sender would let a single liar throttle a wallet everywhere.

## Measurements

Four producers, four provers and four load hosts of 4 cores each, in four sites 20 ms apart; 64 validator processes on emulated home links; 4 million
wallets; 0.4 ms of proving a transfer. The reference traffic surges to about twice the capacity. Each row is one run, without alternation, on
whatever else had changed by then. In those marked *, the audit passed but began before the backlog had drained.

| Version | Surge, s | Goodput, thousands/s | Light p99, ms | Light transfers refused |
|---|---|---|---|---|
| Deep tail (`queue_delay_max_ms=600000`) | 15 | 33.8 | 17,564 | 0 |
| Counts halve every 250 ms; 2.5% more window for each rank* | 15 | 34.0 | 2,097 | 3,320 |
| They halve every second; 1.5% for each rank* | 15 | 33.7 | 1,565 | 7,006 |
| Light ranks get up to 50% more; new proof scheduler* | 15 | 33.5 | 1,315 | 1,365 |
| Timeouts fall gradually with the rank* | 20 | 33.3 | 1,405 | 71 |
| Prior of 1.3 instead of 2; up to 30% more; first vote round overlaps proving (about 190 ms by itself) | 60 | 33.3 | 958 | 56 of 1.8 million |

In the last run, light p99 was 971 ms over the surge alone, and 1,827 ms in its second second. 12 of 4,494,012 ordered transactions were skipped, no
producer exceeded 910 MiB, and p99 was normal a second after the backlog had drained. Heavy senders met 3.1 million refusals.

With a half-life of 250 ms, the counts of the senders at the margin were as small as those of light ones. With equal windows for all ranks, the
heavy senders refilled the window after each proof, and light ones waited for the next.

On one machine at a load average of 100, a single transfer behind another wallet's 200,000 took 0.58 s, against 0.13 s without them.

With 0.01 ms of proving, the producers are the limit. A step from idle to 150,000 a second, with one window of shuffled nonces and bursts every 100 ms,
had a p99 of 662 ms and no refusal. Two runs were not audited. A step to 250,000 had 756 ms and no refusal, from one generator that used 1.7 cores.
A surge to 500,000 finalized 289,000 a second, and 321,000 while it drained, with a light p99 of 1,737 ms.

## What is still missed

- Saturated producers also slow the votes, which the window does not count. Hence the 1.7 s. Subtracting that delay from the target is untried.
- The first seconds of a surge are slow, because the counts still describe the earlier rates.
- A fixed delay above `queue_delay_max_ms` throttles a producer that has never seen a light load, until the setting is raised.
- A funded sender who spreads a file over many wallets counts as many light senders. Token quotas are the only limit on that.
- Transfers that fail for a currency mismatch still count as paying.

The first run of 60 s fell to 25,500 a second after 27 s. That was no fault of the window: a leader that had been late once never used its
own provers again. Runs of 15 s had hidden it.
