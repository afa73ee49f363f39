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

**Later fix.** Commands now print and require `plpub-DIGITS-CRC32`, and `key create` no longer draws again. The objection below holds for a prefix alone,
but a checksum cannot be typed: it takes code that has the public key. CRC-32 was chosen over Bech32m because every language's standard library has it, so a program
can write `accounts.csv` without a dependency. Genesis files, receipts and HTTP keep bare digits, which programs write. `test_imported_secret_is_never_taken_as_a_public_key` now passes.

A prefix or check digits had been rejected before. The SDK, genesis files and every other Ed25519 tool give bare digits, so users would add the prefix themselves, to a secret too.
