# A deal executes twice after a failed draft

**Found by** a model tester of the fourth round of fixes.

**How it shows.** A draft fails, the deal is sent directly, and a new draft applies it again, as in 0.2.0.

**Cause.** `check_earlier_deals` skips the search for a second attempt.

**Fix.** [Every path uses the deal's nonces](deal-identity.md), and the search has no exception. Two smaller finds of the same tester are fixed
with it: a scoped cosigner takes the used nonces from its own statement, and the search ends at `--timeout`.

**Tests.** `test_draft_does_not_repeat_a_direct_deal_after_a_failure`, `test_scoped_cosigner_redrafts_a_failed_deal` and
`DealSearchTest.EndlessStatementEndsAtTheTimeout`.
