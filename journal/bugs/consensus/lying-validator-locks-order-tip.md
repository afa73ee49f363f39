# Open: one lying validator makes a recovery lock blocks that cannot be finalized

**Found by** a model reviewer of the documents, and reproduced in the simulator.

**How it shows.** The highest certificate orders blocks that no holder has. One validator reports a lock on them. The draft locks them, and
warns with `block_data_missing`; for an unprovable block there was no warning. A draft with `--exclude-validator` resumes the chain.
Nothing is reverted.

**Cause.** One honest witness may be the only reporter of a final block, so no single report can be ignored, and a report has no evidence.

**Not attempted.** The one exact option, a [proof and custody certificate in each report](../../decisions/consensus/halt-recovery.md#ordered-blocks), makes every vote sync
up to 1 MiB.

Requiring a [lock proof](../membership/missing-votes-lift-removal-guard.md) in each report would pass the test, but is no fix. Custody does not show that a block is provable or still stored, and every
validator receives the certificates of order tips above its lock. It would also discard honest locks that have no proof, from 0.2.0 or an earlier recovery, and so risk a fork to avoid a halt.

**Narrowed.** No such lock is signed unnoticed any more. The warning appears unless the holders list each block that only reports lock, and they list only intact, provable ones.
It names the validators, so the lie costs a second draft and no halt. A lying holder can still list the block.

**Why the draft cannot drop the lock by itself.** The validators without records hold a third of the stake, or no recovery would be needed. So they, one honest reporter and
enough lying witnesses may have finalized the block, and the reports would be the same. Only evidence in the report separates the two. The leader's signature of the
proposal would take 64 bytes, but locks from an earlier recovery or version have none, and a liar would claim one of those.

**Test.** `LyingValidatorDoesNotLockLostBlocks` is expected to fail.
