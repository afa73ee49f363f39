# `transfer` could write an entry of the payout log

A model tester noted that `--nonce` accepts the log's nonces.

**Cause.** The log skips an ordinary transfer on its nonces, but takes one to its reserved recipient for an entry.

**Fix.** `transfer` refuses that pair of nonce and recipient, which never pays anything.

**Test.** `test_transfer_cannot_write_a_payout_log_entry`.
