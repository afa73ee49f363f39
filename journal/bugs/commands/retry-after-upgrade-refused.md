# A transfer of 0.2.0 cannot be repeated with only its nonce (partly open)

A model tester of the command fixes got `reference_required`, whose advice to use another nonce would have paid twice.

**Cause.** 0.2.0 drew 16 random bytes as the reference. They cannot be told from a caller's hashed or hexadecimal reference, so
this retry has the same input as [a call that hit another caller's invoice](nonce-without-reference.md). Returning `applied` to
both, as 0.2.0 did, was itself wrong.

**Fix.** The error states the original outcome and reference, explains the random reference, and suggests no other nonce. It still
exits with 1. Marking new transactions and adopting all unmarked ones was rejected: the false `applied` would return for
payments of 0.2.0 and of the SDK. For the same kind of reason, `--nonce` needs `--issuer` or `--authority` once a role may have moved:
the default of 0.2.0 executed the repeat again.

**Test.** `test_retry_may_omit_the_random_reference_of_an_earlier_version` checks the message. Its exit code is an expected failure.

So the promise that a repeat with its `--nonce` returns the original outcome holds for every repeat of this version's commands, and for every repeat with the reference. Meeting it
for the rest would report another caller's payment as the caller's own.
