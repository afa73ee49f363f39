# A pruning holder that waited for space kept ever more blocks in memory

**Found by** a model tester of the fixes for full disks.

**How it showed.** With 60 MiB free for `blocks/`, frequent snapshots and 3,000 payments a second, the holder's resident memory rose steadily from 54 to 205 MiB over 390,000 payments.

**Cause.** The writer queued every block until it fitted. The tail's limit bounds that queue only until the lagging holder loads a peer's snapshot: that replaces the block tree, and the fetcher fills it again.

**Fix.** While it waits, the writer drops the queued blocks that the tree no longer has. They were never durable, so never attested. The same run now stays at 85 MiB or less, resumes and passes the audit.

**Test.** `WaitForSpaceRetainsNoBlockOfAReplacedTree`, seen to fail without the fix.

**Cost.** The holder fetches the dropped blocks again if it needs them.
