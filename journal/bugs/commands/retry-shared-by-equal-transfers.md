# The retries of two equal transfers reported one payment twice

**Found by.** A model tester of the clients.

**Symptom.** Two concurrent `transfer` commands with an equal recipient, amount and `--reference` time out while the provers are
paused. Both print the same retry options, and both retries report `applied`, but one payment arrives (3 of 15 pairs).

**Cause.** Both commands choose the lowest unused nonce. With a caller's reference, only their signatures differ, and the retry
options say nothing of those.

**Fix.** A command that chooses its nonce and has a `--reference` also prints `--attempt` with the first 8 bytes of its signature.
A retry signs with that id as the salt, so a later retry recognizes it by signing the final transaction again. Any other equal
transaction gives `possible_duplicate`. That is no `nonce_conflict`, because it may be the caller's own retry without the id.
`supply issue` and freezing share the fix. Deals and commands with a given nonce print no id, since equal ones are one operation.

**Safety.** The scalar of R remains `SHA-512(salt, secret prefix, message)`, with a salt of fixed size. Like that of RFC 8032, it is
secret and differs between messages for any public or repeated salt. It equals one of `sign()` only if the salt is the secret prefix.

**Rejected.** An id that salts the first signature too cannot be checked after a key rotation. A signature prefix alone cannot tell
whose retry executed if both first attempts were lost.

**Test.** `test_concurrent_retries.py`, whose transfer and issue cases fail without the fix; `PaymentTest.RetryAdoptsOnly*`;
`Ed25519Test.SaltedSignaturesAreReproducibleAndShareNoCommitment`.

**Cost.** If an earlier retry executed without the id, or with a key that has since been replaced, a retry with the id gets
`possible_duplicate`, which names the outcome. Two retries can have equal bytes, and the second then prints no notice of a repeat.

**After the fix.** A model tester of the retries found that `transfer --legs` without a cosigner printed no attempt id, because it was taken for a deal
(`test_uncosigned_legs_print_an_attempt_id`). The tester also showed the cost of a rotated key with `supply issue`. The command tested only the wallet's current key.
It now tests all that it has, so the unchanged command succeeds (`test_retry_recognizes_an_earlier_retry_after_a_key_rotation`, which fails without that).

**Open.** Without the old key, a salted signature looks random. A public mark needs bits that a transaction with a caller's reference lacks, and a short one would at times report
another payment as the caller's (`test_retry_with_only_the_new_key_recognizes_an_earlier_retry`, an expected failure).
