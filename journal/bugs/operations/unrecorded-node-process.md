# An interrupted `cluster up` left a node that `cluster down` missed

**Found by** a model tester of the operator's tools, in 4 of 40 interrupts.

**Cause.** The process was recorded after it had started.

**Fix.** The child waits on a socket until it is recorded, and exits if the parent dies first. Blocking signals would not have covered SIGKILL.

**Tests.** `ProcessTest.ProgramDoesNotStartUnlessTheCallbackReturns` and `test_down_stops_every_node_of_an_interrupted_start`.

**Cost.** `fork` instead of `posix_spawn`.
