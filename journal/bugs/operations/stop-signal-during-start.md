# SIGTERM during a start was not a graceful stop

**Found by** a model tester of other ledgers' incidents. The producer ended by the signal, which a supervisor counts as a failure.

**Cause.** The handler was installed after the node had loaded its state.

**Fix.** Until then, and between two nodes of one process, the signal ends the process at once with 0. Deferring it to the event loop would wait for a recovery of minutes.

**Test.** `test_sigterm_during_the_start_is_a_graceful_stop`.
