# The HTTP API called a cancelled nonce `applied`

**Found by** a model tester of the clients, who looked up the nonce of a cancelled payout row. The command and the SDK already said `cancelled`.

**Cause.** A look-up without an operation copied the outcome of the cancellation itself.

**Fix.** Such a look-up says `cancelled`, also while the cancellation is pending. A request that names the cancellation still gets `applied`.
The history checker requires the same.

**Test.** `check_cancelled_nonces` in `test_http_api.py`.

**Cost.** A program that looks up its own cancellation by nonce alone sees the new word.
