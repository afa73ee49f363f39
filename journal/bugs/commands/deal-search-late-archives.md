# The search for a deal did not wait for archives

**Found by** a model tester of the payout fixes.

**Symptom.** With archives unreachable for 6 s of `--timeout 20`, a deal failed with `pruned`.

**Cause.** Since the search [continues above a gap](deal-below-lost-block.md), it omitted a range after a quarter of the timeout, and never returned to it.

**Fix.** After the newest block, it retries each such range until the timeout, unless it is lost or fewer than two producers can have it.

**Test.** `test_search_waits_for_archives_until_its_timeout` fails without the fix.

**Cost.** While the archives are unreachable, such a command takes its whole `--timeout`.
