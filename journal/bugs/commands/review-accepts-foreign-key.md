# `transaction review` counted any key as a wallet's

A model tester of the clients signed with an unrelated key. The merge kept that signature, and the submission consumed the nonce.

**Cause.** Drafts compared only account ids.

**Fix.** Online commands drop a signature whose key differs from the proven one, before merging, and list the signers that they
cannot check. `submit` refuses such a draft unless its nonce is used, or the token cannot read the wallets. An offline merge
refuses two keys for one wallet.

**Test.** `test_signature_by_a_foreign_key_does_not_count`, which fails on 0.2.0.

**Cost.** Up to two proofs for each signature.
