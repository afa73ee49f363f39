# A secret key was printed, or taken as a public key

A model tester of the paying commands saw `payout KEY_FILE` print 40 of 64 digits, and `wallet open --public-key` accept 6 of 40
secrets.

**Cause.** The error about a missing header quoted the first line. Some 32-byte secrets are also valid public keys.

**Fix.** That error quotes no line with 32 consecutive hexadecimal digits. `key create` and `key rotate` draw again until the
secret is no valid public key.

For a secret from another source no check exists: the command line is byte-identical to one with a real public key.
`--owner-key-file` avoids the mistake.

**Test.** `test_errors_do_not_quote_a_key_file` and `test_new_secret_is_never_taken_as_a_public_key`. Both fail on 0.2.0.

**Cost.** A key has about 0.1 bit less entropy.

Requiring a prefix or check digits was rejected later. The SDK, genesis files and every other Ed25519 tool give bare digits, so users would add the prefix themselves, to a secret too.
