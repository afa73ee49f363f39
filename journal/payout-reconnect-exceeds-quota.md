# Open: a disconnection can fail a payout under a small query quota

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** With 1 query a second and one disconnection, 2 of 9 payouts failed with `quota_exceeded`. None of 9 failed in an earlier build, and neither of 2 without a disconnection.
With periodic disconnections, neither of 2 finished within 100 s, and both did in the earlier build.

**Cause.** Not established. The tester suspects commit 0d72c7f4.

**Not fixed.** No fix was attempted.

**Test.** None yet.
