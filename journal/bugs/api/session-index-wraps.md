# The 32-bit indexes of sessions wrapped onto live ones

**Found by.** A model reviewer, from reading version 0.3.0. It was not reproduced, since that takes 2^32 sessions: 12 days at 4,000 requests a second.

**Cause.** HTTP sessions and client connections took the next value of a counter. After a wrap, a request shared the index, and so the grant, of a
subscription that was still open.

**Fix.** Both counters go through `allocate_index`, which skips the indexes in use.

**Test.** `WrappedCounterSkipsTheIndexesInUse` covers that function. No test takes its two callers through a wrap.

**Cost.** One look-up in a map for each session.
