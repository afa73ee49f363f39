# An issuer with a scoped token repeated a redemption

**Found by.** A model tester of the payment commands.

**Symptom.** One redemption was signed for two issuers. After the first had executed, the second issuer submitted its draft with a token
for only its own wallet, and the wallet was debited again.

**Cause.** `search_deal` returned "nothing found" if every party's statement was `forbidden`. It relied on the search of the redeemed wallet's
signer, who may have signed offline, or before the first execution.

**Fix.** Such a search is incomplete, like one that times out: the command has no effect, and asks for a wider token. The issuers' receipts replace
the statement if the token may read all of them. The other uses of `forbidden` in the commands were read; none skips a search for a duplicate.

**Test.** `test_second_issuer_cannot_submit_a_signed_redemption_with_any_token`, `test_token_of_the_sole_issuer_searches_its_receipts` and
`DealSearchTest.ForbiddenStatementsAreAnIncompleteSearch` fail without the fix. The mutation is `deal-forbidden-search`.

**Cost.** An issuer's token must cover the redeemed wallet, unless it covers all issuers and the registry has had only one change.
