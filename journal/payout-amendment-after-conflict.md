# An amendment is refused after a failed transfer took a row's nonce (open)

**Found by** a model tester of the third round of fixes.

**How it shows.** `--amend --after` refuses an added row that the predecessor also had, and blames version 0.2.0. A new payout pays it.

**Cause.** `detect_unrecorded_skips` takes the failed transfer for a row that 0.2.0 skipped, and the search then ignores the predecessor.

**State.** No fix was tried. That detection stays, because it prevents a double payment.
`test_payout_amendment_after_conflict.py` is an expected failure.
