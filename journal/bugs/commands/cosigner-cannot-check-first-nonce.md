# The advice for a cosigner's second signature needed the sender's token

**Found by** a model reviewer of the promises. The SDK's guide told a cosigner to look up the sender's nonce, which its own token may not, and the command
guide allowed a second signature only for the same nonce.

**Fix.** Both give one rule: sign again only if the first transaction has failed or expired. A cosigner sees that in its own outcomes, which now have
[every failure](cosigner-statement-omits-failures.md), with receipts. If another transaction took the nonce, it waits for the expiry. Letting it read
the sender's nonces was rejected, because that shows it the sender's other payments.

**Test.** `test_scoped_cosigner_redrafts_a_failed_deal`.
