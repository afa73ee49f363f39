# `backup` waited for blocks that a recovery had dropped

**Found by** a model tester of restores.

**Symptom.** After a recovery with `--keep-block`, the backup of an idle holder needed 2 s for each dropped block.

**Cause.** It waited, without a deadline, until the final height reached the highest stored block on any fork.

**Fix.** It waits only while a block that was stored at the beginning descends from the last final header, and for at most 60 s. `wait_for_stored_block` had the opposite
mistake: a dropped block in a later segment ended its wait early. It now looks in the segment of the final height.

**Test.** `CertifiedEndTest.DroppedBlocksAreNotAwaited`.

**Cost.** The backup decodes the blocks above the final height once.
