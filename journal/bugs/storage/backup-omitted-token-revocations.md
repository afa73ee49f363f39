# A token that was revoked before a backup worked after the restore

**Found by** a model tester of suspected losses.

**Cause.** `backup` copies only known files, and `latest-tokens.json` was not among them. The restored holders used the older registry of their configuration.

**Fix.** It is copied. The steps of a whole restore include `token publish`, for later revocations.

**Test.** `BackupInventoryTest.RestoreHasTheLatestTokenRegistry`.

**Cost.** None. Object stores have no registry, so a restore from them still depends on `token publish`.
