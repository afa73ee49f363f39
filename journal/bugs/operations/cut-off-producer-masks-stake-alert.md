# A cut-off producer masked the alert for low stake

**Found by.** A model tester of the operator's tools suspected it, and `promtool` confirms it.

**Cause.** Only a ballot ages a producer's count of votes, so one that is cut off keeps its last count. The alert took the maximum.

**Fix.** It ignores producers whose last final block is over 10 s older than another's.

**Test.** `monitoring/alerts_test.yml`.
