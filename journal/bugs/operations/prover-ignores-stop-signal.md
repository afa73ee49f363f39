# A prover ignored stop signals until its segment was proven

Found by a model tester of the core.

A prover of the `stark` profile exited 30 and 47 s after two SIGTERMs, against a limit of 3 s.

The host joins its job threads when it stops, and nothing interrupted the stand-in proof's use of CPU time. The host now cancels that
before it joins them. No callback runs after a stop, so a proof that was cut short is never sent.

Test: `HostTest.StopCancelsABurningJobAndDiscardsItsResult`. With real processes, the prover now exited after 0.6 s.

Cost: none. The result was discarded before too.
