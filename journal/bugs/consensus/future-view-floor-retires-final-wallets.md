# After a future view floor, a restore retires final wallets

Open. **Found by** a model tester of [the rule for kept accounts](../../decisions/consensus/kept-accounts-follow-from-the-certificate.md), whose author had predicted it.

**Symptom.** A recovery had a view floor 10 minutes ahead, with `--accept view_floor_unexpected`. A wallet was then opened, and a backup ended at that block.
The recovery from the backup retired the wallet, with no warning about it, in 2 of 2 runs. Programs from before the rule paid it, and so did the new ones without the future floor.

**Cause.** Until the clocks reach the floor, every certificate's view is above its block's timestamp, which the holder takes as the sign of a later recovery.

**No fix was tried.** Without the rule, a lost address pays another owner, which is worse. The retired wallet keeps its balance.

**Test.** `AccountOfTheLastFinalBlockIsNotRetiredAfterAFutureViewFloor`, an expected failure.
