# Saturated commit threads made producers refuse light senders

**Found by** a model's run on sixteen hosts with random keys, in which 7% of the light senders' transfers met a refusal.

**How it showed.** In simulation, with commit rates 3 to 10% apart, 1 to 5% of the light transfers were refused at twice the capacity, and their p99 was up to 3.8 s.

**Cause.** Each lane paced by its own producer's lag, so the fast lanes kept the slow hosts overloaded. Those were then degraded, and refused all open submissions.

**Fix.** [All lanes pace by the same backlog](../../decisions/ordering/admission-shared-backlog.md), and a lagging producer lets its clients leave before it refuses.
The limit on page reads had a similar fault: it ranked clients, but not the senders of one client.

**Tests.** `CommitOverloadTest`, `PageReadBudgetTest.LightSenderIsNotRefusedForAHeavyOneOfItsClient`.

**Cost.** The rate that two-thirds of the producers commit is the capacity. `HolderStatus` has a new field.

**Wrong guess.** I expected equal hosts to degrade each other through the noise of their commit times. They did not, with a noise of 25%.
