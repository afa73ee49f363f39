# The backlog under overload exceeds its targets

What is open below was fixed with the [admission credits](../../decisions/ordering/admission-credits.md).

**Found by** the unit tests of the [admission window](../../decisions/ordering/admission.md), on their model of a cluster.

**Symptom.** The backlog exceeds 600 ms of work at capacities of 100,000 and 200,000 transfers a second, and 900 ms with large blocks.
After the capacity falls from 100,000 to 30,000, the backlog takes over 4 s to return to 600 ms.

**Cause.** The window's allowance for large blocks becomes a queue if the delay does not grow with the rate. The slow adaptation was not traced.

**Open.** No fix was attempted: it is performance work, and affects only latency.

**Test.** Three expected failures in `AdmissionWindowTest`: `ServiceTimeOfLargeBlocksIsNotTakenForAQueue`, `FollowsTheCapacityDownAndUp` and
`FollowsALowerCapacityWithinFourSeconds`. The first two still bound the backlog, at 1 s and 850 ms.
