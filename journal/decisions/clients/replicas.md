# Replicas

## Problem

Read capacity could not grow. A further archive joins by governance, raises every quorum, and is probed by each read of each holder.

## Getting blocks

Compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| A cache in front of producers | A current read needs the state anyway, and a statement needs the index. |
| `BlockQuery` of the client protocol | It has no snapshots, results or heartbeats, so sync, backfill and failover would be written twice. |
| Member links with a list of admitted keys | A second credential system, and replicas would share the protocol thread's time for members. |
| **The holders' own messages, tunnelled through a client's link** | The replica runs `Replica`, `QueryService` and `StorageService` unchanged. Tokens, revocation and the clients' half of the protocol thread apply as they are. |

The price is one copy of each message, and one connection, on which a probe can queue behind a block. The holder runs a second set of servers for
replicas, with their own threads, created for the first replica.

## Which blocks

A finality certificate is not enough, for two reasons. A lying holder can pass on a certificate before its release, and then a replica gives a
receipt that a producer's read does not cover. And after a lossy restore, lost blocks still have valid certificates.

The first design stored any certified header, and finalized it once f + 1 holders had released its height. One liar could then feed the lost chain
after each resync, for ever. So a header is stored only after f + 1 holders have named its hash. Holders announce each release, and answer
requests for older hashes. Where most have pruned the height, a majority of the rest decides.

Headers are requested only once f + 1 holders have the height. Asking the first announcer saves a hop, but a liar that announces early would cost a
timeout for every block.

## Current reads

Asking one holder for a confirmed height costs two round trips, and trusts that holder. The replica instead runs `FreshnessMonitor` without a report of
its own; the [intersection argument](../ordering/current-answers.md#quorum-intersection) never uses that report.

That rule compares heights only, so restored holders would confirm a replica that is ahead on lost blocks. A report therefore counts only from a
holder that has, on its current link, released the replica's last header as of the link's start. A restore always breaks the link.

A producer that is cut off still serves receipts. A replica does not, because it cannot tell a partition from a restore.

The history checker found one more leak: a batch that a restarted replica refused as `not_ready` still named its `finalized_height`, which was that of
lost blocks. A node that is not ready now gives 0 there.

## Submissions

A plain proxy would have to split the holder's multiproofs by client. The replica instead admits transactions itself and makes receipts from its own
blocks. Signatures are then checked twice, and the holder still builds receipts that the replica ignores, so forwarding costs a holder what a
batching client does.

Clients accept a permanent refusal from two endpoints. Two replicas could repeat one holder's lie, so they pass on only retryable reasons.

## Lost blocks

Halting would need an operator at every replica after a restore. Erasing could destroy the last copy of the lost blocks. The replica starts a
new directory, which also makes the switch one atomic write.

## Cost for the write path

Four producers, 4 validators, 10,000 wallets, 1 µs of proving, and 10,000 transfers a second for 8 s. The three cases ran alternately, three times, on a
shared 32-core machine with a load average above 30, so the latencies are noisy. Every transfer got its receipt.

| Replicas | Clients connect to | CPU of a producer's protocol thread, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| 0 | Producers | 1,333; 1,316; 1,204 | 104; 103; 110 | 135; 132; 141 |
| 4 | Producers | 1,367; 1,359; 1,234 | 105; 106; 108 | 172; 136; 143 |
| 4 | Replicas | 1,237; 1,212; 1,240 | 111; 119; 111 | 141; 153; 142 |

Four followers add about 3% to the protocol thread. Not measured: the peak rate, more replicas, and replicas under read load. Each replica's reads
cost every holder up to 200 reports and 100 signatures a second.
