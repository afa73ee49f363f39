# An amendment was refused after a failed transfer took a row's nonce

**Found by** a model tester of the third round of fixes.

**How it showed.** `--amend --after` refused an added row that the predecessor also had, and blamed version 0.2.0.

**Cause.** Nothing showed which version had written an entry, so the receipts had to reproduce its digest. The failed transfer changed their hash.

**Fix.** New entries [say that they record their skips](payout-old-skipped-rows.md), and are not examined.

**Test.** `test_payout_amendment_after_conflict.py`.

**Cost.** None of its own.
