# A redemption executed once for each issuer (partly open)

A model tester of the command fixes drafted one redemption before and after the issuer role moved. Both executed.

**Cause.** The reference determines the nonce, but each issuer has its own nonces.

**Fix.** Drafting, online signing and submitting search the redeemed wallet's statement for another issuer's equal redemption.

**Still open.** Two signed drafts both execute if they are submitted at once, or without that search. The statement is also one
producer's claim. The transactions share no nonce, so only a new rule of execution could exclude one.

**Test.** `test_redemption_executes_once_with_two_issuers`, whose last assertion is an expected failure.

**Cost.** Each of these commands reads the wallet's whole statement, and fails if no producer has it. A draft with a low `--nonce`
skips the search, and its signers confirm that nonce.

**Second fix.** Both transactions need the redeemed wallet's signature, so its signer durably records each issuer and nonce first, and refuses another
issuer until a receipt shows that the recorded nonces did not apply the redemption. That also works offline and for concurrent commands.
`test_redemption_executes_once_with_any_issuer_and_nonce` fails without it. The low `--nonce` is gone.

**What remains.** Two machines with one key do not share the record: `test_two_machines_sign_a_redemption_for_one_issuer`. Each sees the input of a
first signature, so no client can refuse. The options that would close it are in [the design](deal-identity.md).
