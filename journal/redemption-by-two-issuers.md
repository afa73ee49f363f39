# A redemption executed once for each issuer (partly open)

A model tester of the command fixes drafted one redemption before and after the issuer role moved. Both executed.

**Cause.** The reference determines the nonce, but each issuer has its own nonces.

**Fix.** Drafting, online signing and submitting search the redeemed wallet's statement for another issuer's equal redemption.

**Still open.** Two signed drafts both execute if they are submitted at once, or without that search. The statement is also one
producer's claim. The transactions share no nonce, so only a new rule of execution could exclude one.

**Test.** `test_redemption_executes_once_with_two_issuers`, whose last assertion is an expected failure.

**Cost.** Each of these commands reads the wallet's whole statement, and fails if no producer has it. A draft with a low `--nonce`
skips the search, and its signers confirm that nonce.
