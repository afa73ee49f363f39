# Witnesses wait for the commit thread

**Found by** a run on sixteen hosts, and traced by a model tester of the scale.

**Symptom.** With random keys, 150,000 transfers a second fell to 114,000. A witness waited 270 ms while the provers were 7% busy.

**Cause.** One thread built whole witnesses, in submission order with commits and finalization, even for leases that had ended. The leader assumed a third of the real cost of a rewind, and repeated leases too early.

**Fix.** [The commit thread's critical path](../../decisions/ledger/commit-thread.md), which also has what failed.

**Tests.** `CommitQueueTest`, `PipelineWitnessTest`, `SimulatedPipelineWitnessTest`, `RewindCostMeterTest` and `CapturedWitnessesDoNotChangeWithTheLedger`. They use the new interfaces, so none was run against the earlier code.

**Cost.** Up to seven more threads in a producer. A witness with over 16 id slots passes the protocol thread once more. Behind a backlog, reads of the finalized state can be overtaken for 50 ms.
