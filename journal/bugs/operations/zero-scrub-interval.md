# `scrub_interval_ms = 0` hung the producer

**Found by** a model tester of operational incidents.

**How it showed.** A restarted producer never became ready, and ignored SIGTERM.

**Cause.** The loop that fills the scrub window began a new pass whenever one ended. With fewer blocks than the window, it never filled.

**Fix.** A pass starts only once the last one has no block left in the window, and at most once in each update.

**Test.** `ScrubIntervalTest.ZeroScrubsContinuously`. The tester's script passes.

**Cost.** None.
