# A failed draft is reported as a duplicate

**Found by** a model tester of the fourth round of fixes.

**How it shows.** After its successor applied, submitting a failed draft again gives `possible_duplicate`, and not its outcome.

**Cause.** The search reads the statement of the lowest party, which lacks the failure if that party only receives.

**Fix.** A nonce that a proof shows as used cannot execute, so it needs no search. The search itself prefers a debited wallet.

**Test.** `test_failed_draft_keeps_its_outcome_after_its_successor`.
