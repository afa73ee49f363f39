# A faulty leader could order blocks under the rules of version 1

**Found** by a model that read [the entry on version 2](../../decisions/ledger/rules-version-2.md), and reproduced in the simulator: a block of version 1 that
only the leader had became final. In such a block, opened accounts get no salt, and `salt_accounts` fails.

**Cause.** Holders attested a block of any version, because the tail that 0.1.0 left has to finalize after an upgrade.

**Fix.** `BlockClock` treats a block with earlier rules like one with a stale timestamp. A holder stores and attests it only if it had the
block on disk at its start, or more holders attest it than can be faulty. Final and certified blocks are not checked, so they replay as before.
After f + 1 failed views, validators may be locked on a stored block with fewer surviving copies. That exemption remains, but only until
the process has finalized a block of version 2.

**Test.** `RulesVersionTest`, for a new block and for a stored tail, and the mutation `earlier-rules`.

**Cost.** An upgrade from 0.1.0 drops unfinalized blocks that at most f holders have stored. A faulty leader can still show
validators a descriptor, as it can disclose anything that it knows.
