# Fewer copies of old blocks

Decided 2027-01-08.

## Problem and lower bound

Version 0.1.0 stored 2,740 bytes for each transfer on 16 holders, and [packing](../ordering/data-path.md) left about 2,070. The target was 1,370.
Five of 16 holders may lie, and three honest ones must hold each block whole. So no design has fewer than eight whole copies.

The table uses the sizes of the run below: 111.4 bytes in a block file, and 18.9 of index and headers on each holder.

| Design | Bytes | Verdict |
|---|---|---|
| 16 copies | 2,085 | The default |
| 3 whole copies, and a code of 16 parts of which any 10 suffice | 815 | Not built: the three can all be liars, and then no honest node has the block whole |
| 8 whole copies and that code | 1,372 | Not built: it costs more than a ninth copy, and needs a new format |
| 8 copies | 1,194 | With five liars, replacing one honest disk leaves two copies |
| 9 copies | 1,306 | Chosen: 52% below version 0.1.0. Sharding by itself gains 37%. |
| 9 copies, and one producer that keeps everything for backups | 1,354 | An archive counts among the nine instead |
| 9 copies of the index too | 1,174 | Not built: a look-up does not know its height, so it would ask several holders |

## Why it is a switch

Users of version 0.1.0 were told that one surviving disk, or the backup of one holder, restores the chain. No design that halves the
bytes keeps the first. `backup` could fetch the other shards, but it gets only a data directory: no genesis, token or running cluster.
As a default, sharding would make existing backup jobs incomplete. `backup` now reports the segments that it lacks.

## Assignment

| Option | Verdict |
|---|---|
| Hash each segment | Peak load writes 1,700 segments a day, so a heartbeat would exceed its 1,024 ranges on the third day |
| Segment number modulo 64, and a mask in the heartbeat | Every user of height sets would need a second representation |
| Shards that double in length every 32 (chosen) | Ten years need under 256 ranges, and all existing code counts copies unchanged. A disk's share varies around 9/16, by a calculated standard deviation of 5 points. |

Ranks hash the slot. A key could be chosen to avoid or capture shards, and each replacement would move other holders' data.

## When a copy may go

Waiting for all nine assigned holders lets one liar stop 9/16 of all deletions. Accepting any nine lets two holders count each other's
copy, and both delete. A holder therefore counts only those that rank before it. Of the honest holders that delete a segment, the first
in rank has verified nine holders of which no honest one deletes it. Rankings differ between epochs, so the nine must run the same epoch,
and a holder withdraws its claim before it deletes.

A lagging holder can still delete while a change removes the holders that it verified. So the check of removals ignores unassigned
copies. Requiring f + 3 *claims* there would let liars veto their own removal. It requires three claims, as before, and f + 3 assigned
slots. A change that does not wait for the previous replacement's readiness is so held only to three claims.

Each assigned holder reads and hashes a block once for each of seven challengers. I did not measure that cost by itself.

## Reads

| Option | Verdict |
|---|---|
| Redirect the client, as pruning does | It breaks HTTP clients, and a statement spans shards that no one holder has |
| Block the reader thread | Two threads would allow 100 reads a second at 20 ms, and the simulator cannot run it |
| Fetch whole blocks | 800 KB for one receipt at peak load |
| Fetch chunks of 7 KB, and run the query again (chosen) | The own index has each chunk's root, so the response needs no proof |

A statement cannot know how many chunks fill its page. It fetches eight, and extrapolates from their entries.

Two readers were easy to miss. Dates depend on the rules version of certain old blocks, so holders would have dated entries differently.
And recomputing results after the loss of all indexes replays from the genesis, so a holder then fetches everything again.

## Results

[The manual](../../../docs/operate/sharding.md#performance) has the cluster's figures. Both old segments were on exactly nine disks.
The p99 of the whole run was 301 to 326 ms on the four load hosts. There was no run without sharding to compare that with.
The bytes for 16 copies are 16 times those of a holder that happened to be assigned both segments.

400 random seeds with sharding passed. Three of the first 80 had run for over seven CPU minutes. I blamed the backfill's window, which was only 16 blocks
with the simulator's short segments. Raising it to 128 helped little. Each backfill over slow links lengthens the chain for the next, so replacing 17 disks
takes exponential time. Those seeds now replace four disks, and a scenario test replaces all 16.
