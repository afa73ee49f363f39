# A restore that lost a key rotation locked the wallet for ever

**Found by** a model tester of suspected losses.

**How it showed.** An owner rotated a key after a backup, and deleted the old file, as the manual allowed. After the restore, the new key got `wrong_key`, and the signed rotation `wrong_generation`.

**Cause.** Only the old key can sign the rotation for the new generation, and nothing kept it.

**Fix.** Before it signs, `key rotate` syncs the old key, and all that key's own predecessors, to the directory `NEW_KEY_FILE.retired`. With the new file as both `--key-file` and `--new-key-file`,
it signs with the retired key that the wallet has. So one command repeats any number of lost rotations.

**Elsewhere.** `wallet signers set` and `remove` have the same risk, but the earlier keys are on other machines; they and the manual now say to keep them. The SDK's `rotateKey` has no files, so its caller must.
A lost key recovery can be requested again.

**Tests.** `test_restore_locks_no_funds_and_revives_no_authority` loses two rotations, with both old files deleted. `test_rotation_keeps_both_keys_and_can_be_repeated` checks the files' modes.

**Cost.** The new key file's directory must be writable. The old secret has a second copy, which matters if other wallets still use it. Why no ledger rule does this is in
[the decision](../../decisions/operations/state-of-lost-blocks.md).
