# A replica answered at a height that the simulator's checker had not read

**Found by** a run of fresh simulator seeds: 931026 with `--keys --replicas` threw `std::out_of_range` at `bd38c9e0`.

**Cause.** The checker read final headers every 10 ms, and whenever a holder wrote on the client channel. A replica fetches headers on the replication
channel, so it could answer at height 39 while the checker's ledger ended at 38. The checker was wrong.

**Fix.** The checker also reads a holder's new headers whenever that holder sends on the replication channel. No check is relaxed, and the product is unchanged.
With this change alone, the seed passes at `bd38c9e0`.

**Test.** `NearbyReplicaTest.CheckerKnowsTheHeightOfEveryAnswer` failed before. Three earlier versions passed without the fix: they
had the default sync duration and idle block interval.
