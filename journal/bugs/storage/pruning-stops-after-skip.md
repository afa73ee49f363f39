# Producers stop pruning after archives skipped reproducible results (open)

**Found by** a model tester of the operator fixes.

**How it showed.** After the loss of blocks 1 to 1,024 and of all indexes, `pruned_height` stayed 1,024 above height 3,400. Archives refused receipts that
other holders had.

**Cause.** An archive skips blocks up to its own snapshot while another holder can still recompute them from an older one, and never fetches
those results. A producer that has them [does not count that archive](pruning-onto-index-gap.md). Restoring the lost blocks ends it.

**Why it is open.** No fix was implemented; three were considered. Pruning anyway deletes the only receipts. Rebuilding an index whenever a peer
claims a smaller gap lets one liar discard it repeatedly. Waiting before the skip needs each holder to report what it can recompute, which
is a protocol change, and does not cover a snapshot that is restored after the skip. Even one rebuild is unsafe: all archives would discard their
indexes together, with the results above the gap that their newer snapshots cannot reproduce. A fix needs an index that accepts blocks below its height.

**Test.** `test_pruning_continues_after_archives_skipped_reproducible_results`, expected to fail.
