# Archives ignore repaired headers in their dates

**Found by** a model tester of the removal guard and the pruned timestamps.

**Symptom.** All archives lost their disks after a fall of the timestamps, and one was restored with block 1 corrupt. The others repaired their headers from it,
but dated payments 28 minutes early and listed them in a closed period (2 of 2 runs). A replaced producer kept answering `index_lagging`. Restarting the archives ended both.

**Cause**, by reading. `scan_through` rewinds `complete_prefix_` when a height leaves the gap of the index, and not when its header becomes readable.

**Fix.** The scan [no longer skips headers](lost-headers-misdate-blocks.md), so there is nothing to rewind.

**Test.** `RepairedHeadersCountWhileTheFirstBlockStaysLost`. In the tester's script, all holders agree without a restart.
