# One restarted holder accepts the submissions of a producer that missed a restore

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** A producer that was suspended through a restore resumed while one other holder restarted, and the remaining nodes were suspended for 3 s.
In three of three runs, 214 to 846 of 60,000 rows of a repeated payout were paid twice. Without the restart, or without the 3 s, none were in three runs each.

**Cause,** from reading the code. [No node stores a recovery](missed-recovery-keeps-submissions.md), so the restarted holder pools the old batches.
It then adopts the recovery without dropping them, and forwards them.

**Fix.** Holders store the recovery. One that has lost it empties its pool when it learns of it.

**Test.** Both tests of `RestartedPeerTest` fail without the fix.
