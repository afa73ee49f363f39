# A new transfer reported `applied` and paid nothing

A model tester of the command fixes raced `transfer` against an independent, equal one with `--nonce`. Both exited with 0 for one payment.

**Cause.** The [fix for retries](retry-with-printed-nonce.md) took any equal transaction with an explicit nonce for the command's retry.

**Fix.** Only the generated reference identifies a retry. Without it, or with a caller's reference, a retry and an independent payment
have the same bytes, so the command fails with `possible_duplicate` and names the other's outcome.

**Test.** `test_command_does_not_pay_again_after_its_retry`.

**Cost.** A command that its own retry overtakes can exit with 1, while the retry exits with 0.
