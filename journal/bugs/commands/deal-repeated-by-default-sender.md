# A default draft repeated a deal of another sender

A model tester of the later fixes executed a deal with `--from`, and then again from a draft with the defaults.

**Cause.** Only the new sender's nonce was checked.

**Fix.** Drafting, online signing and submitting search one party's statement, which also shows a deal that was sent without a draft.
If history is unavailable, they check the deal's nonce in the other debited wallets.

**Still open.** The two transactions share no nonce, so both execute if they are submitted at once or without that search. The
statement is one producer's claim. Only a new rule of execution could exclude the second.

**Tests.** `test_default_draft_does_not_repeat_a_deal_of_another_sender`, whose last assertion is an expected failure, and
`assert_deal_is_drafted_once`.

**Cost.** Each of these commands reads a whole statement.

**Second fix.** The commands [no longer sign a deal for another sender](deal-identity.md), which closes the open case without a new rule of
execution. The test now expects that refusal, and `test_deal_of_an_earlier_version_is_not_repeated` covers the search.
