# Restored voting records

## Problem

After a power loss on a third of the stake, no certificate can form to cover the restart challenges, so validators trust
their voting records. The first design accepted that an old disk is then trusted too. A run with 32 validators showed the
price: all producers and 12 validators came back from file copies, beside 10 that had been offline, and one nonce got two
valid receipts. No message can tell that case from a power loss, but the file system can.

## Detection

| Option | Misses | False alarms | Verdict |
|---|---|---|---|
| The record stores its device and inode number | A copy over the existing file; a reused inode number | A reboot that renumbers devices | Rejected |
| Its inode number and birth time | A copy over the existing file | None | Not enough |
| Its change time, compared with the clock at the write | Nothing | `chown`, a hard link, a clock step, a lost write whose timestamp was committed | Rejected: a false alarm in a power loss halts the chain |
| A second file with a fixed change time | The record copied alone; `rsync --inplace` | `chown`, a hard link | Rejected |
| A new file for each write | Nothing | None | Rejected: a second sync in both vote rounds |
| An empty marker file, renamed to the sequence number after each write; the record stores the marker's inode number and birth time | See below | A move to another file system | Chosen |

Only the last was built. A copy restores contents and can add names, but it removes a name only by removing the inode. The
rename follows the record's sync and needs none of its own: losing it leaves a lower number, which is no alarm.

`spec/record.pml` found that this leaves one gap, in two orders of events: a power loss drops every rename since the copy was
taken, and the copy is restored over the existing files. Closing it costs the second sync. A rolled-back block device
restores inodes too, and nothing on that device can detect it.

## A larger Join quorum after restarts

A fork needs every validator that is in both the finality quorum and the Join quorum Q to have forgotten, which is over
Q - 1/3 of the stake. These figures are calculated.

| Q | Undetected rollbacks tolerated | Offline stake with which a power loss recovers |
|---|---|---|
| 2/3 | 33% | 33% |
| 3/4 | 42% | 25% |
| 4/5 | 47% | 20%, with no margin for the required 20% |

Rejected. The likely undetected case is a rollback of the machines of a whole site or cluster, which forks under any Q. In
exchange, a faulty quarter of the stake could turn any power loss into a halt, and Joins would need a second signed form
that says whether the signer has restarted.
