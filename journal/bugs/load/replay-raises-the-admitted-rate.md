# Restarts during an overload lengthened the tail

**Found by** a model tester of the apps, who [saw over 25 s of proving in the tail](../../reviews/apps-and-repaired-tests.md) once. A simulation reproduced it: provers for 666 transfers a second, 1,500 offered, and a fault every 5 s.

| Largest tail in eight faults; 752 before them | Without the fix | With it |
|---|---|---|
| All provers crash | 968 | 949 |
| The leader crashes | 11,661 | 3,685 |
| The leader and random provers | 25,529 | 7,143 |
| The leader and all provers | 11,527 | 10,624 |

**Causes.**
1. When pacing starts, a lane keeps admitting the cluster's earlier rate for some seconds, because a stall looks like a capacity of 0. A restarted producer counted its replay in that rate, and admitted 4,600 a second.
2. A producer takes its first delay for the base delay. If it starts during an overload, that includes the queue, so each restart adds to the queue that the lanes maintain.

**Fix, of the first.** The meters ignore what completes while the producer catches up.

**Still open.** The second needs a base delay from the other producers. Limiting the first sample would refuse transfers after each restart on a slow disk; I did not build either. The last row above was not traced.

**Test.** `ReplayDoesNotRaiseTheAdmittedRate` is the second row with four faults. Its last assertion is the expected failure.

**Cost.** A stall within about 2 s of a producer's catch-up leaves its lane a lower rate.
