# A replica kept a lost change of the holders once both chains had ended that epoch

**Found by** a model developer of the replicas, in simulation.

**Symptom.** The replica dialled holders that no longer existed, and refused clients until its directory was moved away.

**Cause.** Bootstrap links compared only epoch numbers, and a holder [refutes](../../decisions/consensus/lost-handovers.md) only a hand-over of the epoch that it runs.

**Fix.** A replica without a final block for 15 s asks bootstrap endpoints for its stored hand-overs, and compares their headers. It abandons its chain once f + 1 holders have sent another one, unless over f share its chain.

**Test.** `ReplicaLeavesALostHandoverOfAnEpochThatBothChainsHaveEnded`.

**Cost.** During a halt, each replica downloads all hand-overs once a minute. No message changes: a lower `EpochStatus` already requested a corrupt record.
