# A party with a scoped token could not draft its deal

A model tester of the later fixes got `forbidden` from `transfer --legs --reference --draft` if the counterparty had the lower id.

**Cause.** That wallet is the default sender, and the token could not prove its nonces.

**Fix.** The draft then takes the deal's first nonce without a proof, and the party's own statement shows whether the deal was applied.

**Test.** `test_scoped_cosigner_drafts_a_deal_once`.

**Cost.** If another transaction has used that nonce, the draft fails only at its submission. The sender's token submits it.
