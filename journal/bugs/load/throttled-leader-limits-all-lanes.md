# A leader with a slow commit thread limited the whole cluster

**Found by** reading the code. A simulation reproduced it: with a leader that commits 1,000 transfers a second and followers that commit 6,000, the cluster finalized 1,000 of 2,000 for as long as the load lasted.

**Cause.** Nothing finalizes before the leader has committed it, so all producers finalize together, and none measures an excess delay. Backpressure keeps the backlog under the 100 blocks at which a leader yields.

**Fix.** A status has the utilization of the sender's commit thread, averaged over 1 s. A producer at 90% or more does not lead while two-thirds of the candidates serve at 50% or less.

The backlogs that statuses already have would not do: at the leader's rate, followers that are only a little faster have none either, so a uniform overload would rotate the views.

**Test.** `LeaderWhoseCommitsLimitAllLanesIsReplaced`; the view did not change without the fix. It ran only in the simulator.

**Cost.** A status has one byte more. A leader that is under 1.8 times as slow as the others stays, and so does one that lies about its utilization.
