# A deep model search failed, because it checked progress without order tips

**Found** with `spec/check.sh --deep`. `deep_all_restarts` violated `is_progress_possible`, at `e7bac0a` too.

**Cause.** The search predates the first vote round, and had `PROGRESS` without `ORDERING`. Without that flag, the model lets a
validator lock a block that no certificate has ordered, which the code refuses. An honest leader inherits only ordered blocks, so it
could not satisfy that lock. `no_first_phase` expects the same deadlock.

**Fix.** The search is split, with unchanged bounds. `deep_all_restarts` checks agreement and the lemmas without order tips, which only
restrict votes. `deep_progress` checks those and progress with order tips. Both hold, after 9.6 and 9.7 million states of bitstate hashing.
