# Account history and receipt look-ups

## Problem

Statements need every outcome of an account, and its balance at any height, for a wallet with half of all traffic and for
one with two transfers. A producer that synced a snapshot never had the old states, and one that prunes lacks the old
blocks. Separately, a receipt look-up read its whole block and rebuilt two Merkle trees.

All figures are from `history_benchmark` on a 32-core AMD EPYC virtual machine at a load average of 30 to 90, which
inflates CPU times and tails.

## Chunks instead of blocks

The unit is now a chunk: an aligned subtree of 64 outcomes. The index keeps each chunk's root and transaction range, and a
block record has an offset table. A partial read skips the record's checksum, but the chunk must hash to the header's
outcome root, which is stronger. 100 million transfers stored,
while 150,000/s more arrive. The first run had a load average above 50, and the second one of about 32:

| Receipt look-up | p50 ms | p99 ms | Mean CPU ms |
|---|---|---|---|
| Whole block of 7,500 | 6.4, 2.1 | 20.1, 3.6 | |
| Chunk (chosen) | 0.26, 0.22 | 12.4, 0.70 | 0.29, 0.23 |
| Chunk, page cache emptied | 2.0, 1.0 | 19.3, 4.1 | 1.19, 0.77 |

The p99 meets the target of 10 ms only in the second run. The CPU time hardly differs, so the first was waiting for a core.
Whole blocks meet it too at this block size, but their cost grows with the block, which has 26,000 transfers at 520,000/s.
The cache of whole blocks (100 MiB) is gone. Look-ups also used to wait for the
index's backlog first; now only those that miss do.

## Rows by account

A posting says that a chunk concerns an account, with the net change. `--index-only --transfers 30000000`; the variants
change `row_entry_count_max` or skip `build_rows`:

| Design | CPU ns per transfer, each run | Bytes stored | Bytes written | MiB |
|---|---|---|---|---|
| No account rows | 675, 509, 689 | 6.9 | 14.4 | 185 |
| A row for each posting | 2,202, 2,268, 2,523 | 30.0 | 61.5 | 541 |
| A row for each account and batch, up to 128 postings (chosen) | 1,820, 1,698, 1,782 | 23.6 | 48.6 | 512 |

Grouping gains less than I expected: most accounts occur once in a batch, so the number of rows, and with it the cost in
RocksDB, is set by the long tail. With 100 million transfers the chosen design took 2.13-2.25 µs and 24.6 bytes a transfer: 0.34
cores at 150,000/s and 1.2 at 520,000/s, all off the protocol thread. That is three to four times the index without accounts.

Considered, not built: a row for each range of accounts, or a file for each batch, would write far fewer rows, but a rare
wallet would then read every batch of its period, 8,000 a day.

## Balances

A balance at height h is the finalized balance minus the changes after h, so neither the genesis nor an old state is
needed. Summing rows would take time linear in the account's history. Instead each row has the account's running total,
and a sum is the difference of two. The totals take 8 bytes an account in memory, about 320 MB of the increase above.
Making them durable would need checkpoints and replay, so they restart from 0 at each start of the process, and a row
names its generation. A sum costs three seeks and one more for each restart in its range.

| First page of up to 100 entries, from a random date | p50 ms | p99 ms |
|---|---|---|
| Half of all traffic | 0.7, 1.0 | 4.4, 3.9 |
| Rank 1,000: about one block for each entry, the worst case | 19, 9.4 | 57, 46 |
| Rank 1,000,000: about 7 entries | 1.9, 1.6 | 17, 2.3 |

## Dates

Timestamps come from leaders and are not checked. A bisection over raw timestamps gives boundaries that move as the chain
grows. Limiting each step does not stop a leader that makes 20 blocks a second, and distorts times after an outage. The
running maximum is monotonic, never changes, and is the same at every producer, so periods partition the chain. Its
weakness is a jump ahead, which moves later blocks to a later period. While the newest timestamp is over a minute behind
the boundary's time, the query is refused. The real remedy is for holders not to attest a block from the future, which
would put clocks into liveness. An index that starts above pruned heights does not know a jump below them.

That weakness broke dated statements for a year after one wrong second. [Block time](../ordering/block-time.md) replaces this design.
