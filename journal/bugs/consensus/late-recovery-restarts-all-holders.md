# A late or repeated recovery restarts every holder

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** If the holders had restarted since `recovery draft`, applying that recovery late or again restarted all of them, in four of four runs. No payment failed.

**Cause,** from reading the code. The new processes have reported to no survey, so each concludes that it [missed the recovery](missed-recovery-keeps-submissions.md).

**Fix.** Surveys no longer count. A holder keeps running if it is linked to a release quorum when they adopt the recovery. It stores the recovery, so a repetition is not new to it.

**Test.** `test_holders_that_restarted_after_the_draft_keep_running` fails without the fix.
