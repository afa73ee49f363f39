# `--cosigned-from-height` had no effect with a cache

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** After a lost block, a wallet with a payout cache got `unavailable` with the option too.

**Cause.** `CosignedLegs::fetch_legs` extended the cached range even if that ended below the requested height.

**Fix.** It starts a new range at the requested height.

**Test.** `CosignedLegs.ReadsOnlyTheRequestedHeightsAndBeginsWithASmallPage`.

**Cost.** The new range replaces the cached one, so a later payout that needs lower heights reads them again.
