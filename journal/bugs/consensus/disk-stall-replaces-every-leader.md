# A stall of saturated disks replaced one leader after another

**Found by** a developer's [overload on eight hosts](../../measurements/limits-on-many-hosts.md), with every disk capped at 12 MiB/s under 150,000 transfers a second.

**How it showed.** The chain finalized about 83,000 a second, which is the disks' capacity. Twice it then went through several views in a few seconds, nine in all.
After the second series nothing was final for 15 s, until the cap was lifted, although each disk kept writing 11 MB/s.

**Cause.** Every holder's disk paused for over a second, presumably for a table of the index. Each holder took the missing custody certificate for the leader's fault.
The next leader dropped the unsynced blocks and ordered their transactions again. The dropped blocks were still in each `BlockWriter`'s queue, ahead of the new ones.
So every view change added a copy of the backlog to the disks' work, which ended the next view too.

**Fix.**

- The timeouts for custody and for finality grow by twice the delay of the holder's own disk. If only the leader's disk is slow, the others replace it as before.
  A leader cannot use this to stay: a constant backlog adds a constant time.
- A commit takes the blocks of the chain. Other forks are written one at a time when none waits, and not at all once the tree has forgotten them.

**Tests.** `StallOfAllSaturatedDisksReplacesNoLeader` had 3 view changes without the fix. On three seeds of that simulation, with a stall of 3 s, the view changes fell from 2 or 3 to none,
and the receipts rose from 2,210 to 2,300 a second to 2,450 to 2,580. `DroppedBlocksWaitForTheChainAndAreNotWrittenOnceItIsFinal` covers the queue.
On eight hosts, the same cap then caused no view change, and no 5 s had under 55,000 receipts a second.

**Cost.** A faulty leader is replaced later by twice the followers' disk delay, which is a few milliseconds on healthy disks.

**Wrong guesses.** A delay first counted for as long again as it had lasted. A model tester of the fix noticed that this protects a faulty leader for 26 s after a stall of 25 s, so it now counts for 3 s.
I first suspected the snapshot that was being written, but it yields all except 1 MiB/s. A reproduction on four capped loop devices at a seventh of the rate showed only that share.
My first simulation slowed the disks tenfold for a time. A job's duration is fixed at its start, so that stall lasted seconds longer on some hosts, and looked like a slow recovery of admission.
