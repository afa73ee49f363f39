# A deal executes twice after a failed draft (open)

**Found by** a model tester of the fourth round of fixes.

**How it shows.** A draft fails, the deal is sent directly, and a new draft applies it again, as in 0.2.0.

**Cause.** `check_earlier_deals` skips the search for a second attempt.

**State.** No fix was tried. `test_draft_does_not_repeat_a_direct_deal_after_a_failure` is an expected failure.
Two smaller finds have no test: a scoped cosigner redrafts a failed deal with its used nonce, and the search ignores `--timeout` under a quota.
