# A live download refused the first run of a restarted shipper

**Found by** a [model tester](../../reviews/download-coverage-and-header-pages.md) of the [coverage check](lost-head-with-its-headers.md), by reading it. Two proxies in front of MinIO reproduced it with the real programs.

**How it showed.** On a chain with a generation, `download` failed with `history_forked` and asked for `--head`, although the store had lost nothing. A repetition succeeded.

**Cause.** A download lists the blocks, and then the runs. If a shipper uploaded a step in between, its run was listed without its blocks.
A download normally follows such a run, but the first one of a process counts only once it is published. So the check found a newer run whose blocks were not on the chain.

**Fix.** The candidates for the blocks after the head include those that any newer run names, because a shipper writes a run after its blocks. If one is missing, the download still fails.

**Test.** `BlocksOfAnUnpublishedRunAreKeptIfTheirUploadFollowsTheirListing`, seen to fail without the fix. The case with the proxies now succeeds.

**Cost.** One more read of each run above the head.
