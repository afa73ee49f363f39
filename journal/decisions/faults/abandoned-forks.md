# A limit on abandoned forks

2027-01-08.

## Problem

A holder stores every block below the leader's announced head, in an append-only log. The count of rollbacks only made it request a
view change, which one holder cannot cause, and it went on storing. The count also ignored the size of a fork.

`AbandonedForkTest` confirms this in the simulator. A leader announces forks of 2,000 empty blocks and keeps finalizing its true chain.

| | No limit | A limit of 64 KiB |
|---|---|---|
| One holder's disk grows with the first fork by | 622,208 bytes | 622,208 bytes |
| With 20 more forks and 20 final transfers | 11,196,416 bytes | 97,280 bytes |
| One fork for each follower | The leader still leads after 10 s | It is replaced |

## Decision

Each follower adds up the estimated size of the blocks that it stored in a leader's views and that are no longer on its chain. Each finalized
block subtracts its size, down to zero, so a leader cannot save up credit. While the sum is above 64 MiB, the follower ignores the
leader's head and requests a view change. It still fetches final and certified blocks, so it keeps serving receipts. Each leader has
[its own sum](../../bugs/consensus/fork-limit-reset-by-views.md), so a new leader is not charged for the tail that it inherits and drops.

Options that I did not build:

| Option | Why not |
|---|---|
| Only replace the leader | It can choose a minority of holders. |
| Count bytes at each rollback | A block is stored without being executed if its parent's data is withheld. |
| Compact the block log | It rewrites final data, and does not limit the write rate. |

## What remains

- Between two resets of its sum, a faulty producer can waste 64 MiB, as many bytes as the chain finalizes, and two forks: the one that exceeds the
  limit and the one that replaces it. `unproven_transfers_max` bounds a fork, at about 1 GB by default. None of it is reclaimed.
- It can still finalize blocks of transactions that are all skipped, as fast as they are proven.
- An honest leader that drops over 400,000 transactions because of an invalid signature is replaced.
