# A token that was revoked before a backup worked after the restore

**Found by** a model tester of suspected losses.

**Cause.** `backup` copies only known files, and `latest-tokens.json` was not among them. The restored holders used the older registry of their configuration.

**Fix.** It is copied. Object stores had the same gap, so holders ship it. `download` does not write it as `latest-tokens.json`, which a node prefers even with another
authority's seal: a store could then grant itself access. The restored holder offers each downloaded registry to itself, as a peer would. The steps of a whole restore include `token publish`, for later revocations.

**Tests.** `BackupInventoryTest.RestoreHasTheLatestTokenRegistry`, `ObjectTokenTest`.

**Cost.** A new prefix `tokens/` in the stores, with the tokens' digests. Stores that 0.3.0 wrote have none.
