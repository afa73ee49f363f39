# Open: a holder with retired governance keys can restart other holders repeatedly

**Found by** the model developer of [the recovery fence](missed-recovery-keeps-submissions.md), which introduced it. Reproduced in a unit test, not on real processes.

**Symptom.** After governance has replaced its keys, one holder sends five recoveries of the ended epoch, signed with the old keys, with ascending view floors.
Its peer adopts each, and without a confirming quorum restarts five times. With a quorum, each one interrupts ordering until it is confirmed. Consensus never reads these recoveries.

**Cause.** `RecoveryFence` verifies a recovery with the keys of its own epoch, and nothing in the chain says which recoveries an ended epoch had.

**Why it is open.** A fix needs the hand-over to commit to the epoch's last recovery, which changes the protocol. These smaller changes were rejected by analysis, and not built:

| Rejected | Reason |
|---|---|
| Require the current keys | A holder that missed a real recovery before the keys changed would keep its old submissions, and a wiped holder would accept them |
| Require the same recovery from f + 1 holders | If at most f still have the file, they and the others ignore each other's batches for ever, with no faulty member |
| Limit the count or rate for each peer | Honest holders forward forgeries, and use up their own allowance. Holders then differ in their latest recovery, and ignore each other's batches. |

**Remedy.** Remove the lying holder, or sign a recovery in the current epoch, which outranks all of earlier ones. Destroy retired keys.

**Test.** `RecoveryFenceTest.RetiredGovernanceKeysCauseAtMostOneRestart` is expected to fail.

A later analysis, also not built: give all recoveries from before a change of the keys one id. That bounds the restarts, but after each real recovery and change of keys, all holders would have to confirm that id, and would restart without a quorum.
