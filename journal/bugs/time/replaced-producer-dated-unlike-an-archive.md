# A replaced pruning producer dated blocks unlike an archive

**Found by** the tests of [an earlier fix](pruning-changed-closed-periods.md), after a clock step. A model tester of the disks saw it with
no clock fault: such a producer answered `closed` false where an archive said true.

**Cause.** A holder that is 32,768 blocks behind skips the old headers, and can prune before it has restored them. The pruner left the
missing headers out of `pruned-timestamps`, which hid a step or invented a jump. Without the file, the index began above the pruned height.

**Fix.** The file covers every height from 1, or is not extended. The index refuses with `index_lagging` while the file ends below the
pruned height. `TimestampExchange` then fetches the content, and accepts it from archives in `retention_archive_count` - 1 failure domains
that agree. The file has format version 2, so one with omissions is fetched again.

**Rejected.** Waiting for the headers delays a replacement by about two minutes for each million blocks. A refusal alone would last forever.
The code `pruned` would make a client treat a transient state as permanent.

**Tests.** Both expected failures of `PrunedTimesTest` pass, and two tests there are new. In `test_pruned_times.py`, the case of a corrupt
file failed without the fix; its chain is too short for a skip of headers. On real processes with 34,000 pruned blocks and no clock fault, a
producer that returned with an outdated disk answered `closed` false in two of two runs before the fix, and in none of two after it. An empty
disk gave the right answer in both versions there; it had failed only in the simulator.

**Cost.** Two messages between holders, and one read of the file every 10 s. With too few archives, such a producer refuses statements and
outcome pages. Three archives that lie alike could give it wrong dates.
