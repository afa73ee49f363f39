# A paused producer made a repeated SDK key fail with `pruned`

**Found by** a model tester of the fixes. Only the archive had the key's receipt, and a paused producer preceded it in `urls`. After a recovery, at 2 queries
a second, 5 of 6 calls failed after 60 s. Nothing was paid again. Without a recovery, the SDK fails likewise with and without the
[repeated second proof](sdk-lost-receipt-hidden-recovery.md); with one, only since that change.

**Open.** The cause was not traced, and no fix was attempted. There is no test, because the result varies between calls.
