# A scoped token could not draft with `--nonce`

A model tester of the command fixes got `forbidden`, unlike on 0.2.0.

**Cause.** The draft proved the sender's account only to get a height, and the check for reordered legs read every sender's nonce.

**Fix.** The height comes from the registry's proof. If another sender is out of scope, the check searches a readable party's statement.

**Test.** `test_scoped_token_drafts_with_a_nonce`.

**Cost.** That search reads the whole statement. `--from` avoids it.
