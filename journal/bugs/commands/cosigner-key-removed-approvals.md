# A cosigner's own key removed the approvals of a draft

**Found by** a model tester of the clients.

**How it showed.** The sender's signers approved a deal. A cosigner then ran `transaction approve` or `sign` with its own idempotency key. The command succeeded, and saved the draft without their approvals and without a message.

**Cause.** An approval covers the attempt of every signer, so `set_cosigner_payment` removes the approvals. The command reported only removed signatures.

**Fix.** While a draft has an approval, a command that would change a cosigner's attempt fails with `draft_mismatch`, and leaves the file unchanged. The message names `--cosigner`.

**Test.** `test_key_of_a_cosigner_removes_no_approval`, seen to fail without the fix. Its first version assumed that two wallets with signers each sign once. The first must sign again, because its signature covers the key of the second, and the command says so.

**Cost.** In that order, the deal needs a new draft. The approvals had to be repeated anyway.
