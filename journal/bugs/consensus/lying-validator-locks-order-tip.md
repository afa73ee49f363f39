# Open: one lying validator makes a recovery lock blocks that cannot be finalized

**Found by** a model reviewer of the documents, and reproduced in the simulator.

**How it shows.** The highest certificate orders blocks that no holder has. One validator reports a lock on them. The draft locks them, and
warns with `block_data_missing`; for an unprovable block there is no warning. A draft with `--exclude-validator` resumes the chain.
Nothing is reverted.

**Cause.** One honest witness may be the only reporter of a final block, so no single report can be ignored, and a report has no evidence.

**Not attempted.** The one exact option, a [proof and custody certificate in each report](../../decisions/consensus/halt-recovery.md#ordered-blocks), makes every vote sync
up to 1 MiB.

Requiring a [lock proof](../membership/missing-votes-lift-removal-guard.md) in each report would pass the test, but is no fix. Custody does not show that a block is provable or still stored, and every
validator receives the certificates of order tips above its lock. It would also discard honest locks that have no proof, from 0.2.0 or an earlier recovery, and so risk a fork to avoid a halt.

**Test.** `LyingValidatorDoesNotLockLostBlocks` is expected to fail.
