# A holder's backup with only headers was complete

**Found by** a model tester of the core.

**How it showed.** A holder's directory had `headers/`, but no `identity`, `blocks/`, `index/` or `snapshots/`, as after the replacement of
one of two disks. `backup` and `restore --verify-only` reported `complete`.

**Cause.** The [earlier fix](complete-backup-without-history.md) took the role from `identity`, and treated an unknown role as a validator's.

**Fix.** A backup without a holder's stores is complete only if its `identity` names a validator. Otherwise it reports `unknown_role`.
A validator of version 0.2.0 has no such file, so `backup` writes one into the copy if the source has a voting record.

**Tests.** `test_holder_with_only_headers_and_no_identity_is_incomplete` and `BackupInventoryTest.HeadersWithoutARoleAreIncomplete`;
`test_validator_is_complete_with_and_without_identity` is their control.

**Cost.** A validator's backup that version 0.2.0 or earlier wrote is not `complete`. It still restores.
