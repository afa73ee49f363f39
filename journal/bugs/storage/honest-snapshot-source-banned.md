# An honest source of a large snapshot was banned

**Found by.** A model tester of the core, on version 0.2.0.

**Symptom.** With over 64 MiB of nonce data, within the nonce budget, an erased producer banned the first holder that it asked.

**Cause.** The size limit was a guess, and exceeding it counted as proof of a lie.

**Fix.** Size alone bans nobody. The limit grows eightfold after each download that exceeds it, until any valid state fits. The nonce
budget gives no usable bound, because it is each producer's own setting and small trees are exempt. A liar can now raise the limit
alone, so a download under a raised limit checks the free space for each chunk, and the account tree's root before the file is loaded.

**Test.** `LargeSnapshotIsJudgedByItsContent`. The tester's script passes.

**Cost.** The first download of such a snapshot is still wasted, and later ones hash each account once more.
