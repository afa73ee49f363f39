# Holders stayed locked on a lost block through every recovery

**Found by** a model tester of the operator's tools. The validators died before a block's proof, so only four of five holders locked it. Those lost `blocks/` and kept
`consensus/`. No recovery resumed the chain, although the fifth holder had every final block.

**Cause.** A holder's [voting record](unreleased-final-blocks.md) refused every other block, and a recovery did not change it.

**Fix.** A holder gives up its locked block if that is above the recovery's lock, and not in its block store. The recovery must be newer than the record: its view floor is above the
record's view, and its certificate is at least the record's.

**Failed attempt.** A comparison with the holder's durable height kept the lock if intact validators had started views, which stored other blocks at that height.

**Cost.** Such a lock no longer protects a final block without a receipt from a recovery that lacks witnesses. With intact validators, the halt still needs a recovery,
signed with `--accept not_halted`, and `diagnose` does not name its cause.

**Tests.** `HaltRecoveryTest.HoldersReleaseTheirLockOnALostBlock` and `VotingRulesTest.RecoveryReleasesOnlyALostBlockOfAnEarlierRecord`.
