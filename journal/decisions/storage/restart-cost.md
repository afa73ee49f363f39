# What a start must read before it is ready

**Problem.** A restarted holder [read every block](../../bugs/storage/ready-with-unread-corruption.md) and every header before it was ready: 12.7 s at 34 million transfers, so over an
hour after one day at peak. Later passes read 100,000 transactions a second, fewer than the peak adds.

## The invariant

A ready holder

1. lists a block for every final header that it must keep, by a comparison that this process made, or that an earlier one made of files with the same inodes and sizes;
2. has repaired all damage that it or an earlier process has found;
3. has read each block at least as recently as it would have, had it kept running and scrubbed 100,000 transactions a second.

So readiness means the same after a restart as without one. Nothing stronger than 3 exists for a long history: damage shows only in a read, and the first block of a pass is
one pass old at its end. The old rule had that limit too, from its second pass on, and the other holders, whose copies make the next replacement safe, were never freshly read.

## Options

| Option | Verdict |
|---|---|
| Be ready at once, and scrub in the background | A holder that was off for a month, or restarts often, vouches for blocks that nobody has read |
| Trust the modification times | Misses what scrubbing exists for |
| Read a random sample | Gives no bound for any one block, and forgets known damage |
| Save the position, and read what the downtime has made overdue | Chosen |

`scrub-progress` is saved after each million transactions read, and at once when damage is found, because the listing of a segment still has a corrupt block. Damage that a reader finds
within that write, or before the holder has caught up, can be forgotten by a crash; the pass finds it again. A start reads at least the million, which covers the unsaved part of the pass.
A shorter history is thus read whole as before, and no fault test changed. Every doubt selects a whole pass: a missing or corrupt file, a clock behind it, or another inode, which a restored
backup and a copy to another disk have. A clock that was set back by less than the downtime shortens the catch-up, down to that million.

The comparison with the headers stays before readiness, because deleted and truncated files are the likely damage while a node is stopped. `checked-segments` reduces it to opening three
files for each 1,024 blocks. **That still grows with the history**, by about 1.8 million opens for a year at peak, which was not measured. So does the number of segments that the periodic check has
yet to record, about 0.5% of all. A corrupt old header is now left to the header scrubber, like a corrupt old block.

## Rate

Each final transaction adds one to the 100,000 a second, so scrubbing outpaces any load without a setting. Under load that costs as many disk reads as the block log writes, and an estimated
0.7 µs of CPU for each transfer, from the 12.7 s on two threads above. Checking only the record's checksum would save most of that CPU, and was not tried.

## Results

`ScrubScheduleTest.ReadsOfARestartDoNotGrowWithTheHistory` counts 101 blocks read before readiness with histories of 1,000, 10,000 and 100,000 blocks. The old rule read all of them.

Real processes were timed only on a shared 32-core machine with a load average of 44 to 80, both versions at once, with 4 producers and 10,000 wallets:
`bench/restart_benchmark.py --rate 20000 --load-seconds 15 135 --restarts 3 --audit --cores 32`, with a `scrub_interval_ms` of 2,000 and a snapshot every 100,000 transfers.

| Transfers | Ready at `eaaad5c4`, s | Ready now, s | Resumed audit of 20,000 more, s |
|---|---|---|---|
| 0.3 million | 0.89, 0.46, 0.62 | 0.56, 0.50, 0.55 | 0.23 |
| 3 million | 0.81, 1.07, 0.81 | 0.89, 0.70, 0.50 | 0.15 |

The resumed audit does not grow. **The times to ready decide nothing:** the median rose by 27%, against a target of 20%, but the spread of one size is larger, and at 3 million the new
version was ready as soon as it served. Even the old version reads that history in under a second. A valid comparison needs an idle machine and 30 million transfers or more.
