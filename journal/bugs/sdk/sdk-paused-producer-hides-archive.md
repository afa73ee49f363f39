# A paused producer made a repeated SDK key fail with `pruned`

**Found by** a model tester of the fixes. Only the archive had the key's receipt, and a paused producer preceded it in `urls`. After a recovery, at 2 queries
a second, 5 of 6 calls failed after 60 s. Nothing was paid again. Without a recovery, the SDK fails likewise with and without the
[repeated second proof](sdk-lost-receipt-hidden-recovery.md); with one, only since that change.

**Cause.** `reportLateness` skips the neighbours of a late producer, and so skipped the archive in every cycle, as the tester's request traces show.
Without a recovery, three of six orders of the URLs failed every call under a quota, and none without one.

**Open.** No fix was attempted, and it has no test.
