# Destroying retired keys made earlier backups unrestorable

**Found by** a model tester of suspected losses.

**How it showed.** After a backup, two of four validators or the governance key were replaced, and the retired keys destroyed, as the manual demanded. After the restore, the recovery failed with
`quorum_missing` or `survey_unauthorized`, although every current key existed.

**Cause.** A recovery is signed and voted in the backup's epoch. The manual considered only the risk of leaked retired keys.

**Fix.** The manual no longer demands that. The review of a change that retires a governance, validator, holder or prover key lists, as an effect, which backups still need it. `cluster remove` says the same,
`backup`, `download` and `restore` name the epoch whose keys they need, and `quorum_missing` names removed validators.

**Still open.** Nothing stops an operator from destroying such a key, and the current keys alone [cannot recover](../../decisions/operations/state-of-lost-blocks.md).

**Test.** `test_restore_locks_no_funds_and_revives_no_authority` requires that effect, and recovers with the retired governance key. Its attempt with the current key is an expected failure.
The tester's script was ported to keep a key that the tools tell it to keep.

**Cost.** Retired keys exist for as long as the oldest backup, and can forge receipts of their epoch if they leak meanwhile.
