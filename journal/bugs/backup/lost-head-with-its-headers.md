# A store that lost its head and more gave a shorter chain as complete

**Found by** a model tester of the [earlier fix](hidden-head-shortened-download.md), and by reading the code. A model developer reproduced all three forms against MinIO.

**How it showed.** `download` was `complete` without shipped payments if the store had lost the newest head with its runs, the head with its `published/` marker, or the head of a branch that is lower than a lost one.

**Cause.** The selection followed heads and runs upwards, and looked at nothing else.

**Fix.** One invariant, in `check_branch_coverage`: every listed block and run is on the downloaded chain, or older than its head. Otherwise the download fails, and names the object.
Blocks that continue the last header by their parents' ids are on that chain, and the recovery keeps them like any uncertified block. The start of a generation is not followed, because it may be a rehearsal's.

One exception remains. A shipper uploads 64 blocks in parallel, so a crash, and any listing of a live chain, can show blocks behind a gap. Within that distance of the last header they are omitted with a warning:
no restore could use them, and a store that had lost them too would show nothing. `DownloadWithoutShippedBlocksIsNotComplete` is its expected failure, and a [review](../../reviews/download-coverage-and-header-pages.md) has the argument.

**Test.** `LostHeadTest` in `tests/objects` and in `test_object_lost_heads.py`. The three cluster tests failed before the fix.

**Cost.** Two listings of each store and one more read of a run for each segment, also with `--skip-old-blocks`. A damaged object of a lost branch needs `--head`.
A crash between the upload of a generation's start and its head needs `--head` [again](interrupted-first-head-failed-download.md): that store equals one that lost the head and its marker. The test of that case expected the shorter chain, and now expects the refusal.
