# A repeated nonce applied to another sender

A model tester of the paying commands repeated `supply issue --nonce` after the issuer had changed, and issued twice. Reordered
legs did the same.

**Cause.** The command chose the sender, and a nonce belongs to one sender.

**Fix.** `--nonce` needs `--issuer` or `--authority` once the registry has had two changes, since it does not record former
holders. With `--legs` and no `--from`, the nonce is looked up at each debited wallet. The printed retry options name the sender,
which also covers a reordered file whose first attempt has not executed yet.

**Test.** `test_nonce_is_not_applied_to_another_issuer` and `test_nonce_is_not_applied_to_another_first_row`. Both fail on 0.2.0.

**Cost.** Scripts that give `--nonce` should name the sender.
