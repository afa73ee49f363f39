# A failed draft is reported as a duplicate (open)

**Found by** a model tester of the fourth round of fixes.

**How it shows.** After its successor applied, submitting a failed draft again gives `possible_duplicate`, and not its outcome.

**Cause.** The search reads the statement of the lowest party, which lacks the failure if that party only receives.

**State.** No fix was tried. `test_failed_draft_keeps_its_outcome_after_its_successor` is an expected failure.
