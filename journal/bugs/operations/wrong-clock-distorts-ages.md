# One wrong clock hid a stall or reported a backlog

**Found.** A model tester of incidents silenced the stall alert with one slow clock, and caused a false `proving_behind` with a
fast one.

**Cause.** Ages compared a block's timestamp with the local clock. So did the latency in the status.

**Fix.** All three use the holders' median clock, and the finality age is at least the monotonic time since the last block. The
alert keeps its minimum, so that lagging producers do not fire it.

**Test.** `StallReportingTest.FinalityAgeGrowsAfterARestartWithASlowClock` and `FastClockDoesNotAgeUnprovenBlocks`.

**Cost.** None.
